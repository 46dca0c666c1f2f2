#pragma once

#include "ledger/state_table.h"

namespace lemark {

// Constants of the execution rules. Only tests use other values.
struct ExecutionLimits {
  uint64_t horizon_entry_count = uint64_t{1} << 22;
  // A snapshot point seals a segment of the matching horizon that has this many records, and copies a smaller
  // one.
  size_t min_sealed_record_count = size_t{1} << 15;
  uint64_t stream_set_count = 256;  // Per member.
  uint64_t streams_per_set = 16;
  size_t open_payment_count = size_t{1} << 17;  // Per member.
  size_t scheduler_step_count = 64;  // After this many, a run of the scheduler starts no further round.
  size_t netting_candidate_count = 1024;
};

// The uses of a fingerprint or another key by the entries of one segment.
struct RecentUse {
  uint64_t key = 0;
  ShortDigest message_digest = 0;  // Of the last use.
  LogIndex index = 0;              // Of the last use.
  LogIndex other_index = 0;        // Of the last use with another digest, or 0.
};

// The snapshot point that has sealed `segment`, or 0.
LogIndex get_segment_end_index(const RecordTable<RecentUse>& segment);

// `piece` is a TableNumber, and then the records. Throws Error(invalid_argument).
RecordTable<RecentUse> decode_sealed_segment(ByteView piece, uint64_t hash_seed);

// Tells whether an entry that concerns a payment has executed since its sender searched history. It knows
// only the last horizon_entry_count entries, so its memory is bounded, and it expires whole segments.
class MatchingHorizon {
 public:
  MatchingHorizon(StateTable<RecentUse>& table, const ExecutionLimits& limits)
      : table_(table), limits_(limits) {}

  // In a log that ends at `last_index`, the uses after the result are known.
  LogIndex get_start_index(LogIndex last_index) const {
    return last_index - std::min(last_index, limits_.horizon_entry_count);
  }
  // Both require that the uses after `index` are known. The first returns nullptr if there is none.
  const RecentUse* find_last_use_after(uint64_t key, LogIndex index) const;
  bool has_other_use_after(uint64_t key, ShortDigest message_digest, LogIndex index) const;

  void record_use(uint64_t key, ShortDigest message_digest, LogIndex index);

  // Returns the segments that the snapshot at `last_index` needs, oldest first.
  std::vector<SharedSegment<RecentUse>> capture_segments(LogIndex last_index);
  void remove_expired_segments(LogIndex commit_index);

 private:
  // True if the table has a segment of that `age`, which can have a use after `index`.
  bool extends_beyond(size_t age, LogIndex index) const;

  StateTable<RecentUse>& table_;
  const ExecutionLimits& limits_;
};

}  // namespace lemark
