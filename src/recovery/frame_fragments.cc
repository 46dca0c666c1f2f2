#include "recovery/frame_fragments.h"

#include <algorithm>

#include "audit/record_source.h"
#include "audit/segment_objects.h"
#include "common/error.h"

namespace lemark {
namespace {

// Passes the intact frames of fragment.file that lie within fragment.range.
void visit_intact_frames(const FrameFragment& fragment,
                         const std::function<void(const SharedFrame&)>& visit_frame) {
  const auto filter_frame = [&](const SharedFrame& frame) {
    if (fragment.range.contains_index(frame->header.first_index) &&
        fragment.range.contains_index(frame->header.get_last_id().index))
      visit_frame(frame);
  };
  if (const auto* file = std::get_if<SegmentFile>(&fragment.file)) {
    if (const FramesObject object = read_frames_object(*file); object.error.empty())
      std::ranges::for_each(object.frames, filter_frame);
    return;
  }
  scan_stored_log_file(std::get<StoredLogFile>(fragment.file), [&](const LogRecord& record) {
    if (const auto* frame = std::get_if<SharedFrame>(&record)) filter_frame(*frame);
    return true;
  });
}

// Returns one element for each file that may have frames of `range`.
std::vector<FrameFragment> list_candidate_files(const std::vector<std::filesystem::path>& directories,
                                                IndexRange range, LogIndex first_archived_index) {
  std::vector<FrameFragment> candidates;
  for (const std::filesystem::path& directory : directories) {
    SegmentFiles(directory, ObjectKind::frames).visit_files(range, [&](const SegmentFile& file) {
      if (!is_archived_object(file.path) || file.range.last_index >= first_archived_index)
        candidates.push_back({range, file});
    });
    for (const auto& files : {list_stored_log_files(directory), list_quarantined_log_files(directory)}) {
      for (const StoredLogFile& file : files) {
        if (file.first_index <= range.last_index) candidates.push_back({range, file});
      }
    }
  }
  return candidates;
}

}  // namespace

std::vector<FrameFragment> list_frame_fragments(const std::vector<std::filesystem::path>& directories,
                                                const TermRuns& terms, const LedgerBranch& branch,
                                                IndexRange range, LogIndex first_archived_index) {
  std::vector<FrameFragment> fragments;
  for (const FrameFragment& candidate : list_candidate_files(directories, range, first_archived_index)) {
    std::optional<LogIndex> next_index;
    visit_intact_frames(candidate, [&](const SharedFrame& frame) {
      if (!terms.holds_entry(frame->header.get_last_id()) || branch.leaves_branch(*frame)) return;
      if (frame->header.first_index != next_index)
        fragments.push_back({{.first_index = frame->header.first_index}, candidate.file});
      fragments.back().range.last_index = frame->header.get_last_id().index;
      next_index = fragments.back().range.last_index + 1;
    });
  }
  std::ranges::stable_sort(fragments, {},
                           [](const FrameFragment& fragment) { return fragment.range.first_index; });
  // All copies of a branch have the same frame boundaries.
  std::vector<FrameFragment> disjoint_fragments;
  for (const FrameFragment& fragment : fragments) {
    if (fragment.range.last_index < range.first_index) continue;
    disjoint_fragments.push_back({intersect_ranges(fragment.range, range), fragment.file});
    range.first_index = fragment.range.last_index + 1;
  }
  return disjoint_fragments;
}

void read_fragment_frames(const FrameFragment& fragment,
                          const std::function<void(const SharedFrame&)>& visit_frame) {
  LogIndex next_index = fragment.range.first_index;
  visit_intact_frames(fragment, [&](const SharedFrame& frame) {
    if (frame->header.first_index != next_index) return;
    visit_frame(frame);
    next_index += frame->header.entry_count;
  });
  if (next_index <= fragment.range.last_index)
    throw_error(ErrorCode::corrupt_data, "the frame at index {} is no longer readable", next_index);
}

}  // namespace lemark
