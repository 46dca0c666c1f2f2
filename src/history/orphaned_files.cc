#include "history/orphaned_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

namespace lemark {
namespace {

// A segment that is being added starts in a gap or at a damaged record, so the gaps are read first.
bool is_orphaned(const SegmentStore& store, LogIndex first_index) {
  const Catalog& catalog = store.get_catalog();
  const auto holds_index = [&](IndexRange range) { return range.contains_index(first_index); };
  if (std::ranges::any_of(catalog.get_gaps(), holds_index) ||
      std::ranges::any_of(store.get_damaged_ranges(), holds_index))
    return false;
  return std::ranges::none_of(std::array{SegmentState::local, SegmentState::archived},
                              [&](SegmentState state) {
                                const auto record = catalog.find_record_from(first_index, state);
                                return record && record->range.first_index == first_index;
                              });
}

}  // namespace

void remove_orphaned_files(FileSystem& file_system, SegmentStore& store) {
  const std::filesystem::path directory = store.get_local_path({}, ObjectKind::manifest).parent_path();
  if (!file_system.has_path(directory)) return;
  for (const std::string& name : file_system.list_directory(directory)) {
    const std::filesystem::path path = directory / name;
    LogIndex first_index = 0;
    std::from_chars(name.data(), name.data() + name.size(), first_index);
    const auto is_object = [&](ObjectKind kind) { return path == store.get_local_path({first_index}, kind); };
    const bool is_frames = is_object(ObjectKind::frames);
    if (!(is_frames || is_object(ObjectKind::manifest) || is_object(ObjectKind::index)) ||
        !is_orphaned(store, first_index))
      continue;
    spdlog::warn("{} belongs to no segment of the catalog, and is {}", path.string(),
                 is_frames ? "renamed" : "removed");
    is_frames ? file_system.rename_file(path, path.string() + ".orphaned") : file_system.remove_file(path);
  }
}

}  // namespace lemark
