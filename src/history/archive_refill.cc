#include "history/archive_refill.h"

#include <fmt/ranges.h>

#include <sstream>

#include "history/refill_notices.h"

namespace lemark {
namespace {

// Each has one writer at a time, so a request is never overwritten by the progress of an earlier one.
constexpr const char* request_file_name = "refill-request";
constexpr const char* progress_file_name = "refill-progress";
constexpr size_t max_step_position_count = 4;
constexpr uint64_t positions_per_save = 64;
constexpr uint64_t notice_retry_step_count = 16;

// The first line of both files is the request's ID. Each further line of the request is a target's location,
// and each further line of the progress is the positions and a location.
RefillProgress read_progress(FileSystem& file_system, const std::filesystem::path& signer_directory) {
  const std::vector<std::string> request = read_file_lines(file_system, signer_directory / request_file_name);
  if (request.empty()) return {};
  RefillProgress progress{request.front()};
  for (const std::string& location : std::span(request).subspan(1)) progress.positions[location] = {};
  const std::vector<std::string> lines = read_file_lines(file_system, signer_directory / progress_file_name);
  if (lines.empty() || lines.front() != progress.request_id) return progress;
  for (const std::string& line : std::span(lines).subspan(1)) {
    std::istringstream fields(line);
    RefillPositions positions{};
    for (uint64_t& position : positions) fields >> position;
    std::string location;
    if (std::getline(fields >> std::ws, location) && progress.positions.contains(location))
      progress.positions[location] = positions;
  }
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
  for (const auto& [location, positions] : read_progress(file_system, signer_directory).positions) {
    if (std::ranges::min(positions) != UINT64_MAX) target_locations.insert(location);
  }
  replace_file(file_system, signer_directory / request_file_name,
               to_byte_view(fmt::format("{}\n{}\n", request_id, fmt::join(target_locations, "\n"))));
}

std::string read_refill_request_id(FileSystem& file_system, const std::filesystem::path& signer_directory) {
  const std::vector<std::string> request = read_file_lines(file_system, signer_directory / request_file_name);
  return request.empty() ? "" : request.front();
}

bool is_refill_pending(FileSystem& file_system, const std::filesystem::path& signer_directory,
                       const std::string& location) {
  const RefillProgress progress = read_progress(file_system, signer_directory);
  const auto entry = progress.positions.find(location);
  return entry != progress.positions.end() && std::ranges::min(entry->second) != UINT64_MAX;
}

void ArchiveRefill::load_request() {
  RefillProgress progress = read_progress(file_system_, signer_directory_);
  if (progress.request_id == saved_progress_.request_id) return;
  saved_progress_ = std::move(progress);
  targets_.clear();
  for (const auto& archive : archives_) {
    const auto entry = saved_progress_.positions.find(archive->get_location());
    if (entry == saved_progress_.positions.end()) continue;
    Target& target = targets_.emplace_back(Target{archive.get()});
    for (size_t index = 0; index < refill_source_count; ++index) {
      if (entry->second[index] != UINT64_MAX) target.queues[index].push_back({entry->second[index]});
    }
  }
}

void ArchiveRefill::save_progress() {
  RefillProgress progress = saved_progress_;
  for (const Target& target : targets_) {
    std::ranges::transform(target.queues, progress.positions[target.archive->get_location()].begin(),
                           [](const PositionQueue& queue) {
                             if (queue.empty()) return UINT64_MAX;
                             const uint64_t position =
                                 std::ranges::min(queue, {}, &PositionRange::begin).begin;
                             return position - position % positions_per_save;
                           });
  }
  if (progress.positions == saved_progress_.positions) return;
  std::string text = progress.request_id + "\n";
  for (const auto& [location, positions] : progress.positions)
    text += fmt::format("{} {}\n", fmt::join(positions, " "), location);
  replace_file(file_system_, signer_directory_ / progress_file_name, to_byte_view(text));
  saved_progress_ = std::move(progress);
}

void ArchiveRefill::update_remaining_count() {
  uint64_t max_count = 0;
  for (const Target& target : targets_) {
    uint64_t count = 0;
    for (size_t index = 0; index < refill_source_count; ++index) {
      for (const PositionRange range : target.queues[index])
        count += std::max(range.begin, std::min(range.end, sources_[index].get_count())) - range.begin;
    }
    max_count = std::max(max_count, count);
  }
  remaining_count_ = max_count;
  const std::scoped_lock lock(request_id_mutex_);
  counted_request_id_ = saved_progress_.request_id;
}

std::optional<std::string> ArchiveRefill::get_counted_request_id() const {
  const std::scoped_lock lock(request_id_mutex_);
  return counted_request_id_;
}

ArchiverStep ArchiveRefill::copy_elements(const RefillSource& source, PositionQueue& queue,
                                          Archive& archive) {
  ArchiverStep total;
  for (size_t count = 0; count < max_step_position_count && !queue.empty(); ++count) {
    const uint64_t position = queue.front().begin;
    const uint64_t end = queue.front().end;
    if (position >= source.get_count()) {
      queue.pop_front();
      continue;
    }
    if (++queue.front().begin == end) queue.pop_front();
    ArchiverStep step;
    if (auto error = describe_failure([&] { step = source.copy_element(position, archive); }); !error.empty())
      step.error = std::move(error);
    total.add_step(step);
    if (step.has_progressed) continue;
    if (queue.empty() || queue.back().end != position) queue.push_back({position, position});
    ++queue.back().end;
    // Only a repeated failure makes the archiver back off.
    total.has_progressed = total.has_progressed || end == UINT64_MAX;
    break;
  }
  return total;
}

ArchiverStep ArchiveRefill::fill_target(Target& target) {
  if (std::ranges::all_of(target.queues, &PositionQueue::empty)) return {};
  if (const std::string error = describe_failure([&] { verify_archive_(*target.archive); }); !error.empty())
    return {.error = fmt::format("archive {}: {}", target.archive->get_location(), error)};
  ArchiverStep total;
  for (size_t index = 0; index < refill_source_count && !total.has_progressed; ++index)
    total.add_step(copy_elements(sources_[index], target.queues[index], *target.archive));
  return total;
}

// A failure is no error of the pass, since a full or read-only archive may lack nothing.
void ArchiveRefill::publish_state(Target& target) {
  const bool is_finished = std::ranges::all_of(target.queues, &PositionQueue::empty);
  if (target.is_finish_published == is_finished || step_count_ < target.next_notice_step) return;
  const std::string error = describe_failure([&] {
    verify_archive_(*target.archive);
    publish_refill_state(*target.archive, saved_progress_.request_id, is_finished);
    target.is_finish_published = is_finished;
  });
  if (!error.empty()) target.next_notice_step = step_count_ + notice_retry_step_count;
}

// Scrubbing reports an archive that cannot be inspected.
void ArchiveRefill::inherit_passes(const std::function<void(const Archive&)>& request_pass) {
  load_request();
  for (const auto& archive : archives_) {
    if (inspected_archives_.contains(archive.get()) ||
        saved_progress_.positions.contains(archive->get_location()))
      continue;
    describe_failure([&] {
      verify_archive_(*archive);
      if (has_unfinished_refill(*archive)) request_pass(*archive);
      inspected_archives_.insert(archive.get());
    });
  }
}

ArchiverStep ArchiveRefill::run_step(bool should_copy) {
  load_request();
  update_remaining_count();
  ++step_count_;
  for (Target& target : targets_) publish_state(target);
  if (!should_copy) return {};
  ArchiverStep total;
  for (Target& target : targets_) total.add_step(fill_target(target));
  save_progress();
  update_remaining_count();
  return total;
}

}  // namespace lemark
