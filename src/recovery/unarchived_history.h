#pragma once

#include "audit/ledger_replay.h"
#include "audit/record_source.h"
#include "recovery/frame_fragments.h"

namespace lemark {

struct UnarchivedHistory {
  LedgerSource source;
  // Entries before source.start_id of which no archive among the sources has an intact segment.
  std::vector<IndexRange> missing_ranges;
  // What the sources have of the missing range that follows the archives' end.
  std::vector<FrameFragment> fragments;
  // With missing ranges: the new replicas can rebuild their history from this index on without them.
  LogIndex first_provable_index = 1;
  // Have the frontier after each of unprovable_ranges, unless an intact archived segment or the snapshot
  // does.
  std::vector<SegmentManifest> frontier_manifests;
  // Those frontiers. A replica replaces a manifest with the segment of its first index, which can precede the
  // lost range.
  std::vector<MerkleFrontier> frontiers;
  // What governors sign: the lost ranges, extended to the nearest entries that the new replicas can prove.
  std::vector<LostRange> unprovable_ranges;

  // The parts of missing_ranges that no fragment holds.
  std::vector<IndexRange> list_lost_ranges() const;
  // The entries through source.start_id that are not in missing_ranges.
  std::vector<IndexRange> list_archived_ranges() const;
  // Passes the frames of `fragments`, and then those of `source` through `last_index`.
  void read_frames(LogIndex last_index, const std::function<void(const SharedFrame&)>& visit_frame) const;
};

// Returns where to read the frames from the end of the intact archived history to `snapshot`, which a
// recovery must copy. context.archives has every source. It passes a gap in the archives, or after their end,
// only if no source can fill it. Throws an Error if the frames after the archives' end contradict the
// snapshot.
UnarchivedHistory find_unarchived_history(const AuditContext& context, const StoredSnapshot& snapshot);

// Returns the content of the latest certified catalog in `directories` that belongs to `ledger`, or empty
// bytes. A catalog is left out if the archives lack one of its segments from `first_copied_index` on, because
// the new replicas would then drop the only copy.
Bytes select_certified_catalog(const AuditContext& context,
                               const std::vector<std::filesystem::path>& directories,
                               const AuditedLedger& ledger, LogIndex first_copied_index);

}  // namespace lemark
