#include "history/archive_refill.h"

#include <fmt/ranges.h>

#include <sstream>

namespace lemark {
namespace {

// Each has one writer at a time, so a request is never overwritten by the progress of an earlier one.
constexpr const char* request_file_name = "refill-request";
constexpr const char* progress_file_name = "refill-progress";
constexpr size_t max_step_segment_count = 4;
constexpr uint64_t segments_per_save = 64;

// The request's first line is its ID, and each further line is a target's location.
RefillProgress read_progress(FileSystem& file_system, const std::filesystem::path& signer_directory) {
  const std::vector<std::string> request = read_file_lines(file_system, signer_directory / request_file_name);
  if (request.empty()) return {};
  RefillProgress progress{request.front(), {request.begin() + 1, request.end()}};
  const std::vector<std::string> lines = read_file_lines(file_system, signer_directory / progress_file_name);
  std::istringstream fields(lines.empty() ? "" : lines.front());
  RefillProgress saved;
  fields >> saved.request_id >> saved.positions[0] >> saved.positions[1];
  if (fields && saved.request_id == progress.request_id) progress.positions = saved.positions;
  return progress;
}

}  // namespace

std::vector<std::string> read_file_lines(FileSystem& file_system, const std::filesystem::path& path) {
  std::vector<std::string> lines;
  if (!file_system.has_path(path)) return lines;
  std::istringstream text{std::string(to_string_view(read_file(file_system, path)))};
  for (std::string line; std::getline(text, line);) lines.push_back(line);
  return lines;
}

void request_archive_refill(FileSystem& file_system, const std::filesystem::path& signer_directory,
                            const std::string& request_id, std::set<std::string> target_locations) {
  RefillProgress previous = read_progress(file_system, signer_directory);
  if (previous.positions[1] != UINT64_MAX) target_locations.merge(previous.target_locations);
  replace_file(file_system, signer_directory / request_file_name,
               to_byte_view(fmt::format("{}\n{}\n", request_id, fmt::join(target_locations, "\n"))));
}

void ArchiveRefill::save_progress() {
  const std::string text =
      fmt::format("{} {} {}\n", progress_.request_id, progress_.positions[0], progress_.positions[1]);
  replace_file(file_system_, signer_directory_ / progress_file_name, to_byte_view(text));
}

void ArchiveRefill::update_remaining_count() {
  uint64_t remaining_count = 0;
  for (size_t index = 0; index < archivers_.size(); ++index) {
    const uint64_t segment_count = archivers_[index]->get_segment_count();
    remaining_count += segment_count - std::min(segment_count, progress_.positions[index]);
  }
  remaining_count_ = remaining_count;
}

ArchiverStep ArchiveRefill::run_step(bool is_history_complete) {
  if (auto saved = read_progress(file_system_, signer_directory_); saved.request_id != progress_.request_id)
    progress_ = std::move(saved);
  if (progress_.request_id.empty()) return {};
  update_remaining_count();
  // The history of a wiped replica is empty until it has a snapshot.
  if (!is_history_complete || archivers_[0]->get_segment_count() == 0) return {};
  ArchiverStep total;
  for (size_t count = 0; count < max_step_segment_count && progress_.positions[1] != UINT64_MAX; ++count) {
    const size_t index = progress_.positions[0] == UINT64_MAX ? 1 : 0;
    uint64_t& position = progress_.positions[index];
    const bool is_at_end = position >= archivers_[index]->get_segment_count();
    const ArchiverStep step = is_at_end
                                  ? ArchiverStep{.has_progressed = true}
                                  : archivers_[index]->refill_segment(position, progress_.target_locations);
    total.add_step(step);
    if (!step.has_progressed) break;
    position = is_at_end ? UINT64_MAX : position + 1;
    if (is_at_end || position % segments_per_save == 0) save_progress();
  }
  update_remaining_count();
  return total;
}

}  // namespace lemark
