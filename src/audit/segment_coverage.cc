#include "audit/segment_coverage.h"

#include "audit/log_scan.h"
#include "audit/segment_files.h"
#include "audit/segment_objects.h"
#include "common/error.h"
#include "history/uploaded_ranges.h"

namespace lemark {
namespace {

struct IncompleteSegment {
  IndexRange range;
  std::string description;
  bool has_frames = false;  // They are uploaded last, so no interrupted upload has left this segment.
};

// Requires `range` to start at or after every range of `ranges`, which stay disjoint and not adjacent.
void merge_range(IndexRange range, std::vector<IndexRange>& ranges) {
  if (ranges.empty() || range.first_index > ranges.back().last_index + 1) return ranges.push_back(range);
  ranges.back().last_index = std::max(ranges.back().last_index, range.last_index);
}

// True if the logs and the local segments of `directories` have intact frames for all of `range`.
bool has_stored_frames(const std::vector<std::filesystem::path>& directories, IndexRange range) {
  std::vector<IndexRange> frame_ranges;
  const auto add_frame = [&](const SharedFrame& frame) {
    frame_ranges.push_back({frame->header.first_index, frame->header.get_last_id().index});
  };
  for (const std::filesystem::path& directory : directories) {
    const std::vector<StoredLogFile> files = list_stored_log_files(directory);
    for (auto file = files.begin(); file != files.end() && file->first_index <= range.last_index; ++file) {
      if (file + 1 != files.end() && file[1].first_index <= range.first_index) continue;
      scan_stored_log_file(*file, [&](const LogRecord& record) {
        if (const auto* frame = std::get_if<SharedFrame>(&record)) add_frame(*frame);
        return true;
      });
    }
    SegmentFiles(directory, ObjectKind::frames).visit_files(range, [&](const SegmentFile& file) {
      if (is_archived_object(file.path)) return;
      if (const FramesObject object = read_frames_object(file); object.error.empty())
        std::ranges::for_each(object.frames, add_frame);
    });
  }
  std::ranges::sort(frame_ranges, {}, &IndexRange::first_index);
  LogIndex next_index = range.first_index;
  for (const IndexRange frame_range : frame_ranges) {
    if (frame_range.contains_index(next_index)) next_index = frame_range.last_index + 1;
  }
  return next_index > range.last_index;
}

// Returns the path of an object that the segment lacks, or an empty path.
std::filesystem::path find_missing_object(const SegmentFile& file, const SegmentManifest& manifest) {
  if (auto path = get_object_path(file.path, manifest, ObjectKind::index); !exists(path)) return path;
  // The frames of a local segment may be in the log.
  if (manifest.chunks.empty() || !is_archived_object(file.path)) return {};
  const auto path = get_object_path(file.path, manifest, ObjectKind::frames);
  return exists(path) ? std::filesystem::path() : path;
}

}  // namespace

void check_segment_coverage(const std::filesystem::path& directory, IndexRange range,
                            const std::vector<std::filesystem::path>& other_directories,
                            AuditedLedger& ledger) {
  // A manifest is uploaded before its frames, so in a growing archive it must be listed after them.
  std::vector<SegmentFile> frames_objects;
  SegmentFiles(directory, ObjectKind::frames).visit_files(range, [&](const SegmentFile& file) {
    if (is_archived_object(file.path)) frames_objects.push_back(file);
  });
  std::vector<IndexRange> complete_ranges;
  std::vector<IncompleteSegment> incomplete_segments;
  SegmentFiles(directory, ObjectKind::manifest).visit_files(range, [&](const SegmentFile& file) {
    const auto result = capture_error([&] { return read_segment_manifest(file.path); });
    const auto* manifest = std::get_if<SegmentManifest>(&result);
    if (manifest == nullptr) return;
    const bool is_archived_segment = is_archived_object(file.path) && !manifest->chunks.empty();
    const bool has_frames = exists(get_object_path(file.path, *manifest, ObjectKind::frames));
    const std::filesystem::path missing_path = find_missing_object(file, *manifest);
    const std::string description = missing_path.string() + " is missing";
    if (missing_path.empty()) {
      if (is_archived_segment) merge_range(file.range, complete_ranges);
    } else if (is_archived_segment) {
      incomplete_segments.push_back({file.range, description, has_frames});
    } else {
      ledger.warnings.push_back({description});
    }
  });
  const auto is_covered = [&](IndexRange segment_range) {
    return std::ranges::any_of(complete_ranges, [&](IndexRange complete) {
      return intersect_ranges(complete, segment_range) == segment_range;
    });
  };
  for (const SegmentFile& file : frames_objects) {
    if (!is_covered(file.range) &&
        std::ranges::count(incomplete_segments, file.range, &IncompleteSegment::range) == 0)
      incomplete_segments.push_back({file.range, file.path.string() + " has no manifest", true});
  }
  SegmentFiles(directory, ObjectKind::index).visit_files(range, [&](SegmentFile file) {
    if (!is_archived_object(file.path) &&
        !exists(file.path.replace_extension(get_object_extension(ObjectKind::manifest))))
      ledger.warnings.push_back({file.path.string() + " is missing"});
  });

  LogIndex last_index = complete_ranges.empty() ? 0 : complete_ranges.back().last_index;
  for (const IncompleteSegment& segment : incomplete_segments)
    last_index = std::max(last_index, segment.range.first_index);
  // Only the replica can check the MAC of a catalog entry. An entry never excuses frames that were not
  // verified.
  const auto is_awaiting_upload = [&](IndexRange segment_range) {
    const auto is_unaffected = [&](IndexRange uploaded) {
      const IndexRange overlap = intersect_ranges(uploaded, segment_range);
      return overlap.first_index > overlap.last_index || is_covered(overlap);
    };
    return std::ranges::all_of(other_directories,
                               [&](const std::filesystem::path& other_directory) {
                                 return std::ranges::all_of(read_uploaded_ranges(other_directory),
                                                            is_unaffected);
                               }) &&
           has_stored_frames(other_directories, segment_range);
  };
  for (const auto& [segment_range, description, has_frames] : incomplete_segments) {
    const IndexRange audited_range = intersect_ranges(segment_range, range);
    const bool is_lost = !is_covered(audited_range) && segment_range.last_index < last_index &&
                         (has_frames || !is_awaiting_upload(audited_range));
    append_new_findings({{description}}, is_lost ? ledger.problems : ledger.warnings);
  }
  LogIndex next_index = range.first_index;
  for (const IndexRange complete : complete_ranges) {
    if (complete.first_index > next_index) {
      ledger.warnings.push_back({fmt::format("it has no complete segment for entries {} to {}", next_index,
                                             complete.first_index - 1)});
    }
    next_index = complete.last_index + 1;
  }
}

}  // namespace lemark
