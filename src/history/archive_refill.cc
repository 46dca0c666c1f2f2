#include "history/archive_refill.h"

#include <sstream>

namespace lemark {
namespace {

// Each has one writer at a time, so a request is never overwritten by the progress of an earlier one.
constexpr const char* request_file_name = "refill-request";
constexpr const char* progress_file_name = "refill-progress";
constexpr size_t max_step_segment_count = 4;
constexpr uint64_t segments_per_save = 64;

}  // namespace

void request_archive_refill(FileSystem& file_system, const std::filesystem::path& signer_directory,
                            const std::string& request_id) {
  replace_file(file_system, signer_directory / request_file_name, to_byte_view(request_id));
}

std::string ArchiveRefill::read_file_text(const char* name) const {
  const std::filesystem::path path = signer_directory_ / name;
  return file_system_.has_path(path) ? std::string(to_string_view(read_file(file_system_, path))) : "";
}

void ArchiveRefill::load_progress() {
  const std::string request_id = read_file_text(request_file_name);
  if (request_id == progress_.request_id) return;
  Progress saved;
  std::istringstream fields(read_file_text(progress_file_name));
  fields >> saved.request_id >> saved.positions[0] >> saved.positions[1];
  progress_ = fields && saved.request_id == request_id ? saved : Progress{request_id};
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
  load_progress();
  if (progress_.request_id.empty()) return {};
  update_remaining_count();
  // The history of a wiped replica is empty until it has a snapshot.
  if (!is_history_complete || archivers_[0]->get_segment_count() == 0) return {};
  ArchiverStep total;
  for (size_t count = 0; count < max_step_segment_count && progress_.positions[1] != UINT64_MAX; ++count) {
    const size_t index = progress_.positions[0] == UINT64_MAX ? 1 : 0;
    uint64_t& position = progress_.positions[index];
    const bool is_at_end = position >= archivers_[index]->get_segment_count();
    const ArchiverStep step =
        is_at_end ? ArchiverStep{.has_progressed = true} : archivers_[index]->refill_segment(position);
    total.add_step(step);
    if (!step.has_progressed) break;
    position = is_at_end ? UINT64_MAX : position + 1;
    if (is_at_end || position % segments_per_save == 0) save_progress();
  }
  update_remaining_count();
  return total;
}

}  // namespace lemark
