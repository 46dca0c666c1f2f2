#include "client/cursor_codec.h"

#include "api/watch.h"
#include "common/text.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

// Each epoch has its own slot. 64 slots keep cursors below 2^53, so that every JSON parser reads them
// exactly.
constexpr uint64_t slot_size = uint64_t{1} << 47;
constexpr uint64_t hashed_slot_count = 47;
// A discarded recovery can have the slot of one in the history, and its cursors then decode to indexes of up
// to 2^46. Such a cursor must not get the resume cursor of that epoch, which would skip entries.
constexpr uint64_t max_revoked_entry_count = uint64_t{1} << 32;

}  // namespace

CursorCodec::CursorCodec(const ConfigurationHistory& history) : is_drill_(history.is_drill()) {
  for (const Recovery& recovery : list_recoveries(history)) {
    uint64_t slot = 1 + recovery.salt % hashed_slot_count;
    while (std::ranges::any_of(epochs_, [&](const Epoch& epoch) { return epoch.offset / slot_size == slot; }))
      ++slot;
    epochs_.push_back({recovery.certified_index + 1, slot * slot_size + recovery.salt % (slot_size / 2)});
  }
}

FeedCursor CursorCodec::encode_index(LogIndex index) const {
  return std::prev(std::ranges::upper_bound(epochs_, index, {}, &Epoch::first_index))->offset + index;
}

size_t CursorCodec::find_epoch(FeedCursor cursor) const {
  const auto has_cursor = [cursor](const Epoch& epoch) {
    return cursor / slot_size == epoch.offset / slot_size && cursor >= epoch.offset + epoch.first_index;
  };
  const size_t number = std::ranges::find_if(epochs_, has_cursor) - epochs_.begin();
  const bool is_beyond_epoch =
      number > 0 && number + 1 < epochs_.size() &&
      cursor - epochs_[number].offset >= epochs_[number + 1].first_index + max_revoked_entry_count;
  return is_beyond_epoch ? epochs_.size() : number;
}

std::optional<FeedCursor> CursorCodec::find_resume_cursor(FeedCursor cursor) const {
  const size_t number = find_epoch(cursor);
  if (number + 1 >= epochs_.size()) return std::nullopt;
  const FeedCursor resume_cursor = encode_index(epochs_[number + 1].first_index - 1);
  return cursor > resume_cursor ? std::optional(resume_cursor) : std::nullopt;
}

LogIndex CursorCodec::decode_cursor(FeedCursor cursor) const {
  const size_t number = find_epoch(cursor);
  if (is_drill_ && (number == epochs_.size() || find_resume_cursor(cursor))) {
    throw_error(
        ErrorCode::invalid_argument,
        "cursor {} is not part of this recovery DRILL. A drill revokes nothing in production, so give it "
        "a cursor of its own",
        cursor);
  }
  if (number == epochs_.size())
    throw_error(ErrorCode::invalid_argument, "cursor {} {}", cursor, unknown_recovery_cursor_text);
  const LogIndex index = cursor - epochs_[number].offset;
  const auto resume_cursor = find_resume_cursor(cursor);
  if (!resume_cursor) return index;
  throw_error(ErrorCode::invalid_argument,
              "cursor {} predates a disaster recovery, which revoked entries {} to {}. Reverse what was read "
              "from them, and resume from cursor {}{}",
              cursor, epochs_[number + 1].first_index, index, *resume_cursor,
              number > 0 ? ""
                         : fmt::format(". If {} is instead an index that was read after the recovery, its "
                                       "cursor is {}",
                                       index, encode_index(index)));
}

}  // namespace lemark
