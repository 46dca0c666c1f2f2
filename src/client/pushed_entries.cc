#include "client/pushed_entries.h"

#include <algorithm>

namespace lemark {
namespace {

constexpr size_t max_pushed_bytes = size_t{32} << 20;
constexpr size_t pushed_receipt_bytes = 1024;
constexpr size_t max_witnessed_index_count = 1 << 17;

}  // namespace

void PushedEntries::add_source_page(TransferPage page, LogIndex end_index, TimePoint now) {
  if (!std::exchange(source_index_, end_index)) start_index_ = std::max(start_index_, end_index);
  page.payloads.resize(page.receipts.size());
  for (size_t offset = 0; offset < page.receipts.size(); ++offset) {
    byte_count_ += pushed_receipt_bytes + page.payloads[offset].size();
    entries_.push_back({std::move(page.receipts[offset]), std::move(page.payloads[offset]), now});
  }
  confirm_entries();
  while (byte_count_ > max_pushed_bytes) {
    if (confirmed_count_ == 0) throw_error(ErrorCode::unavailable, "the witness of the feed is behind");
    drop_first_entry();
  }
}

void PushedEntries::add_witness_indexes(std::span<const LogIndex> indexes, LogIndex end_index,
                                        TimePoint now) {
  if (end_index < witness_index_ || witnessed_indexes_.size() + indexes.size() > max_witnessed_index_count)
    throw_error(ErrorCode::unavailable, "the witness of the feed has gone back, or the source is behind");
  if (!std::exchange(witness_index_, end_index)) start_index_ = std::max(start_index_, end_index);
  for (const LogIndex index : indexes) witnessed_indexes_.emplace_back(index, now);
  confirm_entries();
}

void PushedEntries::confirm_entries() {
  if (!has_started()) return;
  // One stream has started before the other.
  while (!entries_.empty() && entries_.front().get_index() <= start_index_) drop_first_entry();
  while (!witnessed_indexes_.empty() && witnessed_indexes_.front().first <= start_index_)
    witnessed_indexes_.pop_front();
  for (;; ++confirmed_count_, witnessed_indexes_.pop_front()) {
    const LogIndex sent_index =
        confirmed_count_ < entries_.size() ? entries_[confirmed_count_].get_index() : UINT64_MAX;
    const LogIndex witnessed_index =
        witnessed_indexes_.empty() ? UINT64_MAX : witnessed_indexes_.front().first;
    const LogIndex index = std::min(sent_index, witnessed_index);
    if (index == UINT64_MAX || index > get_confirmed_index()) return;
    if (sent_index != witnessed_index)
      throw_error(ErrorCode::unavailable, "only one of two replicas has pushed entry {}", index);
  }
}

void PushedEntries::drop_first_entry() {
  start_index_ = std::max(start_index_, entries_.front().get_index());
  byte_count_ -= pushed_receipt_bytes + entries_.front().payload.size();
  if (confirmed_count_ > 0) --confirmed_count_;
  entries_.pop_front();
}

void PushedEntries::drop_entries(LogIndex last_index, TimePoint time) {
  while (confirmed_count_ > 0 && entries_.front().get_index() <= last_index &&
         entries_.front().arrival_time < time)
    drop_first_entry();
}

std::optional<TimePoint> PushedEntries::get_unconfirmed_time() const {
  if (confirmed_count_ < entries_.size()) return entries_[confirmed_count_].arrival_time;
  if (!witnessed_indexes_.empty()) return witnessed_indexes_.front().second;
  return std::nullopt;
}

TransferPage PushedEntries::copy_page(LogIndex cursor, const WatchQuery& query,
                                      const CursorCodec& codec) const {
  LEMARK_CHECK(has_started() && start_index_ <= cursor && cursor <= get_confirmed_index(),
               "cursor {} is outside the pushed entries", cursor);
  const size_t max_count = query.max_count == 0 ? max_page_transfer_count : query.max_count;
  TransferPage page{.cursor_codec = codec, .is_pushed = true};
  const auto end = entries_.begin() + static_cast<std::ptrdiff_t>(confirmed_count_);
  auto entry = std::ranges::upper_bound(entries_.begin(), end, cursor, {}, &Entry::get_index);
  for (; entry != end && page.receipts.size() < max_count; ++entry) {
    page.receipts.push_back(entry->receipt);
    if (query.includes_payloads) page.payloads.push_back(entry->payload);
  }
  page.next_cursor =
      codec.encode_index(entry == end ? get_confirmed_index() : page.receipts.back().get_index());
  return page;
}

}  // namespace lemark
