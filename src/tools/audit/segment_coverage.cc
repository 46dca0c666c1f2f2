#include "tools/audit/segment_coverage.h"

#include "common/error.h"
#include "tools/audit/segment_files.h"

namespace lemark {
namespace {

struct IncompleteSegment {
  IndexRange range;
  std::string description;
};

// Requires `range` to start at or after every range of `ranges`, which stay disjoint and not adjacent.
void merge_range(IndexRange range, std::vector<IndexRange>& ranges) {
  if (ranges.empty() || range.first_index > ranges.back().last_index + 1) return ranges.push_back(range);
  ranges.back().last_index = std::max(ranges.back().last_index, range.last_index);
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

void check_segment_coverage(const std::filesystem::path& directory, IndexRange range, AuditedLedger& ledger) {
  std::vector<IndexRange> complete_ranges;
  std::vector<IncompleteSegment> incomplete_segments;
  SegmentFiles(directory, ObjectKind::manifest).visit_files(range, [&](const SegmentFile& file) {
    const auto result = capture_error([&] { return read_segment_manifest(file.path); });
    const auto* manifest = std::get_if<SegmentManifest>(&result);
    if (manifest == nullptr) return;
    const bool is_archived_segment = is_archived_object(file.path) && !manifest->chunks.empty();
    const std::filesystem::path missing_path = find_missing_object(file, *manifest);
    const std::string description = missing_path.string() + " is missing";
    if (missing_path.empty()) {
      if (is_archived_segment) merge_range(file.range, complete_ranges);
    } else if (is_archived_segment) {
      incomplete_segments.push_back({file.range, description});
    } else {
      ledger.warnings.push_back({description});
    }
  });
  const auto is_covered = [&](IndexRange segment_range) {
    return std::ranges::any_of(complete_ranges, [&](IndexRange complete) {
      return intersect_ranges(complete, segment_range) == segment_range;
    });
  };
  SegmentFiles(directory, ObjectKind::frames).visit_files(range, [&](const SegmentFile& file) {
    if (is_archived_object(file.path) && !is_covered(file.range) &&
        std::ranges::count(incomplete_segments, file.range, &IncompleteSegment::range) == 0)
      incomplete_segments.push_back({file.range, file.path.string() + " has no manifest"});
  });
  SegmentFiles(directory, ObjectKind::index).visit_files(range, [&](SegmentFile file) {
    if (!is_archived_object(file.path) &&
        !exists(file.path.replace_extension(get_object_extension(ObjectKind::manifest))))
      ledger.warnings.push_back({file.path.string() + " is missing"});
  });

  for (const auto& [segment_range, description] : incomplete_segments) {
    const bool is_lost = !complete_ranges.empty() && !is_covered(intersect_ranges(segment_range, range)) &&
                         segment_range.last_index < complete_ranges.back().last_index;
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
