#pragma once

// Rebuilds missing or damaged segments from untrusted frames. Segments are rebuilt from the newest to
// the oldest, because each is verified against the tree frontier at the start of its successor.

#include "history/history.h"

namespace lemark {

// Computes the leaves of `frame` and appends them to `tree`, which it prunes. Throws Error(invalid_argument).
CommittedFrame append_frame_to_tree(const SharedFrame& frame, MerkleTree& tree);

// A source of old frames. Nothing that it returns is trusted. Its methods block, and are thread-safe.
class HistorySource {
 public:
  virtual ~HistorySource() = default;

  // Returns the frontier at the start of the segment that holds candidates.last_index, or at
  // candidates.first_index if that is later.
  virtual MerkleFrontier find_segment_start(IndexRange candidates) = 0;
  // Returns consecutive frames from the one that holds `index`.
  virtual std::vector<SharedFrame> read_frames(LogIndex index) = 0;
};

// The arguments must outlive each source.
std::shared_ptr<HistorySource> make_history_source(const History& history);
std::shared_ptr<HistorySource> make_log_source(const History& history, const LogStore& log,
                                               const HistoryOptions& options);
// `seed` chooses among the segments that different replicas have archived for one index. The log supplies the
// frames after the last one.
std::shared_ptr<HistorySource> make_archive_source(const History& history, Archive& archive, uint64_t seed);

// One segment in the making. One thread at a time calls it. After an Error, discard it.
class SegmentRebuild {
 public:
  // With `is_in_log`, the frames come from the local log and are not stored again.
  SegmentRebuild(const MerkleFrontier& start, LogIndex last_index, bool is_in_log);

  // `frames` continue the segment. Those after its end are ignored.
  void add_frames(std::span<const SharedFrame> frames);
  LogIndex get_next_index() const { return builder_->get_range().last_index + 1; }
  bool is_complete() const { return get_next_index() > last_index_; }
  // Verifies the complete segment against its successor in `history`, or else against its anchor.
  const SegmentBuilder& close_segment(const History& history);
  // The same, and stores it there.
  void install_segment(const History& history);

 private:
  std::shared_ptr<SegmentBuilder> builder_;
  MerkleTree tree_;
  LogIndex last_index_;
  bool is_in_log_;
  std::vector<SharedFrame> frames_;  // Empty if is_in_log_.
};

}  // namespace lemark
