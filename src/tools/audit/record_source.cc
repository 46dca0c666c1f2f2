#include "tools/audit/record_source.h"

#include <map>

#include "common/text.h"
#include "history/manifest.h"

namespace lemark {
namespace {

// Reads the frames objects of sealed segments. Replicas may have cut their segments at different indexes.
class SegmentFrames {
 public:
  SegmentFrames(std::vector<std::filesystem::path> directories,
                const std::function<void(const LogRecord&)>& visit_record)
      : visit_record_(visit_record) {
    for (const auto& directory : directories) {
      for (const auto& path : list_files(directory, get_object_extension(ObjectKind::frames))) {
        unread_paths_.emplace(parse_first_index(path), path);
      }
    }
  }

  // Visits the frames from `next_index` up to `end_index`, as far as segments hold them.
  void fill_gap(LogIndex& next_index, LogIndex end_index) {
    while (next_index < end_index && !unread_paths_.empty() && unread_paths_.begin()->first <= next_index) {
      const auto candidate =
          unread_paths_.lower_bound(std::prev(unread_paths_.upper_bound(next_index))->first);
      const std::filesystem::path path = candidate->second;
      for (const SharedFrame& frame : parse_frames(SharedBytes(read_file(get_posix_file_system(), path)))) {
        if (next_index >= end_index) return;
        if (frame->header.get_last_id().index < next_index) continue;
        visit_record_(frame);
        next_index = frame->header.get_last_id().index + 1;
      }
      unread_paths_.erase(candidate);
    }
  }

 private:
  const std::function<void(const LogRecord&)>& visit_record_;
  std::multimap<LogIndex, std::filesystem::path> unread_paths_;
};

}  // namespace

std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory,
                                              std::string_view extension) {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.path().extension() == extension) paths.push_back(entry.path());
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

LogIndex parse_first_index(const std::filesystem::path& path) {
  constexpr size_t index_digit_count = 20;
  std::string digits = path.filename().string().substr(0, index_digit_count);
  return parse_decimal(path.string(), digits.erase(0, digits.find_first_not_of('0')));
}

std::vector<std::filesystem::path> expand_directories(const std::vector<std::filesystem::path>& arguments) {
  std::vector<std::filesystem::path> directories;
  for (const std::filesystem::path& argument : arguments) {
    const std::filesystem::path directory = (argument / "").lexically_normal().parent_path();
    std::vector<std::filesystem::path> children;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      if (std::filesystem::is_directory(entry.path() / "log")) children.push_back(entry.path());
    }
    std::sort(children.begin(), children.end());
    if (children.empty()) {
      if (!std::filesystem::is_directory(directory / "log") &&
          list_files(directory, get_object_extension(ObjectKind::frames)).empty()) {
        throw_error(ErrorCode::invalid_argument, "{} is neither a replica's data directory nor an archive",
                    directory.string());
      }
      children = {directory};
    }
    directories.insert(directories.end(), children.begin(), children.end());
  }
  return directories;
}

std::vector<std::string> read_ledger_records(const std::filesystem::path& directory,
                                             const std::vector<std::filesystem::path>& archives,
                                             const std::function<void(const LogRecord&)>& visit_record) {
  std::vector<std::filesystem::path> directories = {directory};
  directories.insert(directories.end(), archives.begin(), archives.end());
  SegmentFrames segments(std::move(directories), visit_record);
  LogIndex next_index = 1;
  std::vector<std::string> damage;
  if (std::filesystem::exists(directory / "log")) {
    damage = scan_log_directory(get_posix_file_system(), directory / "log", [&](const LogRecord& record) {
      if (const auto* frame = std::get_if<SharedFrame>(&record)) {
        segments.fill_gap(next_index, (*frame)->header.first_index);
        next_index = (*frame)->header.get_last_id().index + 1;
      }
      visit_record(record);
    });
  }
  segments.fill_gap(next_index, UINT64_MAX);
  return damage;
}

}  // namespace lemark
