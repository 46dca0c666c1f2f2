#pragma once

#include <map>
#include <mutex>

#include "history/manifest.h"
#include "receipt/recovery.h"

namespace lemark {

// A segment is normally verified against its successor. The one before a lost range has none, so the recovery
// link holds a certificate for it.
struct SegmentAnchor {
  CommitCertificate certificate;  // At or after the segment's last entry.
  std::vector<TreeNode> nodes;    // Sorted. They cover the certified leaves after that entry.

  static auto tie_fields(auto& self) { return std::tie(self.certificate, self.nodes); }
};

SegmentAnchor extract_anchor(const SegmentManifest& manifest);

// Both lists are disjoint and in index order, and so is the result.
std::vector<IndexRange> subtract_ranges(const std::vector<IndexRange>& ranges,
                                        const std::vector<IndexRange>& excluded_ranges);

// A replica waits for every entry of history: its health, the log's removal and the search for a payment do.
// After a disaster recovery, some entries may exist nowhere, and that wait would never end.
//
// Only governors can accept such a loss, by signing the range in the recovery. But `recovery prepare` may
// only have lacked an archive, so a replica *abandons* a signed range only after all its sources have lacked
// it too. Nothing waits for an abandoned range. That state is not stored, so each start searches again.
// Thread-safe.
class LostRanges {
 public:
  // Call it before any other method.
  void load_signed_ranges(const std::vector<Recovery>& recoveries);
  // Disjoint, not adjacent, and in index order.
  const std::vector<IndexRange>& get_signed_ranges() const { return signed_ranges_; }
  bool overlaps_signed_range(IndexRange range) const;
  // True if the entries of the non-empty `range` are all signed.
  bool is_signed(IndexRange range) const;
  // Returns null unless lost entries follow `last_index`, and have an anchor.
  const SegmentAnchor* find_anchor(LogIndex last_index) const;
  // If a recovery has copied entry `index` without a proof, returns the missing entry that precedes it. With
  // an archived copy of that one, the replica that has the salvaged log can prove both.
  std::optional<LogIndex> find_missing_index(LogIndex index) const;
  bool is_anchor_checkpoint(const Checkpoint& checkpoint) const;
  // Divides `ranges` after each signed range, and at each anchor.
  std::vector<IndexRange> split_ranges(const std::vector<IndexRange>& ranges) const;

  // For a segment within a signed range. The caller has verified anchor.certificate.
  void add_anchor(LogIndex last_index, SegmentAnchor anchor);
  // Requires is_signed(range).
  void abandon_range(IndexRange range);
  // The sources may have changed.
  void reset_abandoned_ranges();
  // Like get_signed_ranges, and within those.
  std::vector<IndexRange> list_abandoned_ranges() const;
  // Returns the first abandoned range that overlaps `range`.
  std::optional<IndexRange> find_abandoned_range(IndexRange range) const;
  bool is_abandoned(IndexRange range) const;

 private:
  std::vector<IndexRange> signed_ranges_;
  std::vector<IndexRange> copied_ranges_;  // The parts after each missing_index.

  mutable std::mutex mutex_;
  std::map<LogIndex, SegmentAnchor> anchors_;  // By the index before the lost entries. None is ever removed.
  std::vector<IndexRange> abandoned_ranges_;
};

}  // namespace lemark
