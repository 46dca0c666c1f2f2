#pragma once

#include "audit/ledger_replay.h"
#include "audit/log_scan.h"
#include "audit/segment_files.h"
#include "history/manifest.h"

namespace lemark {

// Consecutive frames in one log file or frames object. Only their checksums and IDs are verified.
struct FrameFragment {
  IndexRange range;
  std::variant<StoredLogFile, SegmentFile> file;
};

// Returns disjoint fragments, in index order, with every intact frame of `range` on `branch` and in `terms`
// that `directories` have. It reads no archived object that ends before `first_archived_index`.
std::vector<FrameFragment> list_frame_fragments(const std::vector<std::filesystem::path>& directories,
                                                const TermRuns& terms, const LedgerBranch& branch,
                                                IndexRange range, LogIndex first_archived_index);

// Throws Error(corrupt_data) if fragment.file no longer has all frames of fragment.range.
void read_fragment_frames(const FrameFragment& fragment,
                          const std::function<void(const SharedFrame&)>& visit_frame);

}  // namespace lemark
