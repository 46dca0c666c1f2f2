#pragma once

#include <deque>

#include "client/backoff.h"
#include "client/transfer_page.h"

namespace lemark {

// The entries that two replicas have pushed: the source with receipts, and the witness as indexes.
//
// It holds every entry of the feed after get_start_index and through get_confirmed_index, since both replicas
// have listed exactly these, and one of any two is correct.
class PushedEntries {
 public:
  // The first call of each only sets the start of its stream. Each throws an Error if the streams disagree,
  // or if the other one is too far behind.
  void add_source_page(TransferPage page, LogIndex end_index, TimePoint now);
  void add_witness_indexes(std::span<const LogIndex> indexes, LogIndex end_index, TimePoint now);
  // Drops the confirmed entries through `last_index` that arrived before `time`.
  void drop_entries(LogIndex last_index, TimePoint time);

  bool has_started() const { return source_index_ && witness_index_; }
  LogIndex get_start_index() const { return start_index_; }
  // Requires has_started.
  LogIndex get_confirmed_index() const { return std::min(*source_index_, *witness_index_); }
  bool is_source_behind() const { return source_index_ < witness_index_; }
  // When the oldest entry that only one replica has listed arrived.
  std::optional<TimePoint> get_unconfirmed_time() const;
  // The confirmed entries after `cursor`, which is from get_start_index through get_confirmed_index.
  TransferPage copy_page(LogIndex cursor, const WatchQuery& query, const CursorCodec& codec) const;

 private:
  struct Entry {
    Receipt receipt;
    Bytes payload;
    TimePoint arrival_time;

    LogIndex get_index() const { return receipt.get_index(); }
  };

  void confirm_entries();
  void drop_first_entry();

  std::deque<Entry> entries_;
  size_t confirmed_count_ = 0;  // They precede the others in entries_.
  size_t byte_count_ = 0;
  std::deque<std::pair<LogIndex, TimePoint>> witnessed_indexes_;  // Those that are not yet confirmed.
  LogIndex start_index_ = 0;
  std::optional<LogIndex> source_index_;  // The end of the latest update.
  std::optional<LogIndex> witness_index_;
};

}  // namespace lemark
