#include "service/checked_entries.h"

#include "common/codec.h"
#include "ledger/frame_check.h"
#include "receipt/receipt.h"
#include "wire/block.h"

namespace lemark {
namespace {

// If more frames in the range have a transfer's entry, one of them is assumed to be checked.
constexpr size_t max_searched_frame_count = 4096;
constexpr uint64_t read_entry_count = 1024;

// Returns the frames with entries of `range`, in order. One read decodes a whole chunk.
std::vector<SharedFrame> read_frame_range(const History& history, IndexRange range) {
  std::vector<SharedFrame> frames;
  for (LogIndex index = range.first_index; index <= range.last_index;) {
    for (SharedFrame& frame : history.read_frames(index)) {
      if (index > range.last_index) break;
      index = frame->header.get_last_id().index + 1;
      frames.push_back(std::move(frame));
    }
  }
  return frames;
}

// Returns the last index in `entries` whose ledger time is at most `max_time`, or the one before `entries`.
// It searches from the end, so that it reads no archive for old entries.
LogIndex find_last_index_through(const History& history, IndexRange entries, Timestamp max_time) {
  LogIndex lower_index = entries.first_index - 1;
  LogIndex upper_index = entries.last_index + 1;
  for (uint64_t step = 1; upper_index - lower_index > 1; step = std::min(2 * step, upper_index)) {
    const LogIndex index = upper_index - std::min(step, (upper_index - lower_index) / 2);
    const bool is_later = parse_leaf(history.read_leaves(index, 1).get_leaf(0)).ledger_time > max_time;
    (is_later ? upper_index : lower_index) = index;
  }
  return lower_index;
}

// Ledger time does not fall within `entries`.
std::optional<Timestamp> search_entries(const History& history, IndexRange entries, TimeRange range) {
  std::optional<Timestamp> latest_time;
  size_t frame_count = 0;
  for (LogIndex index = find_last_index_through(history, entries, range.max_time);
       index >= entries.first_index;) {
    const LogIndex first_index = index - std::min(index - entries.first_index, read_entry_count - 1);
    std::vector<SharedFrame> frames = read_frame_range(history, {first_index, index});
    for (; !frames.empty(); frames.pop_back()) {
      const Frame& frame = *frames.back();
      if (frame.header.ledger_time < range.min_time) return std::nullopt;
      index = frame.header.first_index - 1;
      const std::vector<TransferResult> results = decode_results(frame.results.get_view());
      if (std::ranges::count(results, Disposition::appended, &TransferResult::disposition) == 0) continue;
      if (!list_checked_offsets(frame, decompress_batches(frame.batches)).empty())
        return frame.header.ledger_time;
      if (!latest_time) latest_time = frame.header.ledger_time;
      if (++frame_count > max_searched_frame_count) return latest_time;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Timestamp> find_latest_checked_time(const History& history,
                                                  const ConfigurationHistory& configurations,
                                                  TimeRange range) {
  std::optional<Timestamp> latest_time;
  LogIndex first_index = 1;
  for (uint64_t number = 1; number <= configurations.get_latest().number; ++number) {
    if (configurations.find_resume_checkpoint(number - 1) != nullptr) continue;
    const VerifiedReceipt link = verify_receipt(configurations, configurations.get_link(number));
    const Leaf leaf = parse_leaf(link.leaf);
    const Proposal proposal = decode_value<SignedProposal>(std::get<ByteView>(leaf.body)).proposal;
    if (!std::holds_alternative<TimeReset>(proposal.recovery)) continue;
    if (leaf.ledger_time >= range.min_time)
      latest_time = std::max(latest_time, search_entries(history, {first_index, leaf.id.index}, range));
    first_index = leaf.id.index + 2;  // The checkpoint of that frame has the earlier ledger time too.
  }
  return std::max(latest_time, search_entries(history, {first_index, history.get_last_index()}, range));
}

}  // namespace lemark
