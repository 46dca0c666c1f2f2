#include "io/disk_space.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <condition_variable>
#include <optional>

#include "io/no_space_error.h"

namespace lemark {
namespace {

constexpr std::string_view reserve_file_name = "space-reserve";
constexpr uint64_t mebibyte = uint64_t{1} << 20;
// For the frames in flight, for the trace segments of a start, and for the signer's new state file.
constexpr uint64_t data_reserve_bytes = 32 * mebibyte;
constexpr uint64_t trace_reserve_bytes = 8 * mebibyte;
constexpr uint64_t signer_reserve_bytes = 4 * mebibyte;
// Only a write of WritePriority::reclaiming gets these.
constexpr uint64_t final_reserve_bytes = uint64_t{32} << 10;
// Only a start and a reclaiming write get these.
constexpr uint64_t max_start_reserve_bytes = 2 * mebibyte;
// Another program may take whatever is released and not used at once.
constexpr uint64_t release_step_bytes = uint64_t{256} << 10;
constexpr uint64_t min_start_bytes = uint64_t{128} << 10;
constexpr uint64_t max_spare_bytes = 16 * mebibyte;
constexpr auto measurement_interval = std::chrono::milliseconds(100);

uint64_t read_device_number(const std::filesystem::path& directory) {
  struct stat attributes {};
  return ::stat(directory.c_str(), &attributes) == 0 ? attributes.st_dev : 0;
}

// The holes of a sparse copy reserve nothing.
uint64_t read_reserved_bytes(const std::filesystem::path& directory) {
  struct stat attributes {};
  if (::stat((directory / reserve_file_name).c_str(), &attributes) != 0) return 0;
  return static_cast<uint64_t>(std::min<int64_t>(attributes.st_size, attributes.st_blocks * S_BLKSIZE));
}

void require_available_bytes(const std::filesystem::path& path, uint64_t required_bytes) {
  const uint64_t available_bytes = get_posix_file_system().get_available_bytes(path.parent_path());
  if (available_bytes >= required_bytes) return;
  throw NoSpaceError(path, fmt::format("the disk of {} has {} bytes available, and needs {}",
                                       path.parent_path().string(), available_bytes, required_bytes));
}

// Counts one waiting write during its lifetime.
class WaitRegistration {
 public:
  explicit WaitRegistration(std::atomic<int>& count) : count_(count) { ++count_; }
  WaitRegistration(const WaitRegistration&) = delete;
  WaitRegistration& operator=(const WaitRegistration&) = delete;
  ~WaitRegistration() { --count_; }

 private:
  std::atomic<int>& count_;
};

}  // namespace

// The trace and the signer may have volumes far smaller than min_available_bytes.
DiskSpace::DiskSpace(DiskSpaceOptions options) : options_(std::move(options)) {
  const uint64_t min_bytes = options_.min_available_bytes;
  const uint64_t data_bytes = std::filesystem::space(options_.data_directory).capacity;
  const uint64_t trace_bytes = std::filesystem::space(options_.trace_directory).capacity;
  const uint64_t signer_bytes = std::filesystem::space(options_.signer_directory).capacity;
  add_volume("data", options_.data_directory, min_bytes, std::min(data_reserve_bytes, data_bytes / 4));
  add_volume("trace", options_.trace_directory, std::min(min_bytes, trace_bytes / 4),
             std::min(trace_reserve_bytes, trace_bytes / 16));
  add_volume("signer", options_.signer_directory, std::min(min_bytes, mebibyte),
             std::min(signer_reserve_bytes, signer_bytes / 2));
  Volume& trace_volume = find_volume(options_.trace_directory / reserve_file_name);
  trace_volume.start_reserve_bytes = std::min(max_start_reserve_bytes, trace_volume.max_reserved_bytes / 2);
}

void DiskSpace::add_volume(std::string_view directory_name, const std::filesystem::path& directory,
                           uint64_t min_available_bytes, uint64_t max_reserved_bytes) {
  const uint64_t device = read_device_number(directory);
  if (std::ranges::count(volumes_, device, &Volume::device) > 0) return;
  Volume& volume = volumes_.emplace_back();
  volume.directory_name = directory_name;
  volume.directory = directory;
  volume.device = device;
  volume.min_available_bytes = min_available_bytes;
  volume.max_reserved_bytes = max_reserved_bytes;
  volume.reserved_bytes = read_reserved_bytes(directory);
}

DiskSpace::Volume& DiskSpace::find_volume(const std::filesystem::path& path) {
  const auto volume = std::ranges::find(volumes_, read_device_number(path.parent_path()), &Volume::device);
  return volume != volumes_.end() ? *volume : volumes_.front();
}

void DiskSpace::start_monitoring() {
  for (Volume& volume : volumes_) {
    run_write(WritePriority::essential,
              [&] { require_available_bytes(volume.directory / reserve_file_name, min_start_bytes); });
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "disk-space");
    std::mutex mutex;
    std::unique_lock lock(mutex);
    while (!stop_token.stop_requested()) {
      // A failed disk is reported by the writes that need it.
      for (Volume& volume : volumes_) describe_failure([&] { fill_reserve(volume); });
      std::condition_variable_any().wait_for(lock, stop_token, measurement_interval, [] { return false; });
    }
  });
}

void DiskSpace::fill_reserve(Volume& volume) {
  FileSystem& file_system = get_posix_file_system();
  const std::lock_guard lock(volume.reserve_mutex);
  const uint64_t available_bytes = file_system.get_available_bytes(volume.directory);
  volume.available_bytes = available_bytes;
  volume.reserved_bytes = read_reserved_bytes(volume.directory);  // An operator may have removed the file.
  // The reserve file must not be the cause of refused writes, or take back what a write is about to use.
  const uint64_t spare_bytes = available_bytes - std::min(available_bytes, volume.min_available_bytes);
  const uint64_t size = spare_bytes / 2 + volume.reserved_bytes >= volume.max_reserved_bytes
                            ? volume.max_reserved_bytes
                            : final_reserve_bytes;
  bool has_failed = false;
  try {
    if (size > volume.reserved_bytes && available_bytes >= 2 * min_start_bytes) {
      const std::filesystem::path path = volume.directory / reserve_file_name;
      const OpenMode mode = file_system.has_path(path) ? OpenMode::read_write : OpenMode::create_or_truncate;
      file_system.open_file(path, mode)->allocate_space(size);
    }
  } catch (const NoSpaceError&) {
    has_failed = true;
  }
  volume.has_failed_allocation = has_failed;
  volume.reserved_bytes = read_reserved_bytes(volume.directory);
}

bool DiskSpace::release_reserve(Volume& volume, WritePriority priority) const {
  const bool is_starting = is_starting_;
  const uint64_t start_reserve_bytes = is_starting ? 0 : volume.start_reserve_bytes;
  const uint64_t min_size =
      priority == WritePriority::reclaiming ? 0 : final_reserve_bytes + start_reserve_bytes;
  // The running replica can use up whatever its start has released.
  const uint64_t step_bytes = is_starting ? min_start_bytes : release_step_bytes;
  const std::lock_guard lock(volume.reserve_mutex);
  const uint64_t size = volume.reserved_bytes;
  if (priority == WritePriority::deferrable || size <= min_size) return false;
  volume.reserved_bytes = size - std::min(size - min_size, step_bytes);
  std::error_code code;
  std::filesystem::resize_file(volume.directory / reserve_file_name, volume.reserved_bytes, code);
  return true;
}

void DiskSpace::run_write(WritePriority priority, const std::function<void()>& write) {
  std::optional<WaitRegistration> registration;
  while (true) {
    try {
      write();
      if (registration) spdlog::info("a write that waited for disk space has completed");
      return;
    } catch (const NoSpaceError& error) {
      Volume& volume = find_volume(error.get_path());
      if (release_reserve(volume, priority)) continue;
      if (!registration) {
        spdlog::error("waiting for space on the {} directory's disk: {}", volume.directory_name,
                      error.what());
        registration.emplace(priority == WritePriority::essential ? volume.essential_wait_count
                                                                  : volume.deferrable_wait_count);
      }
    }
    options_.pause_write();
  }
}

void DiskSpace::require_spare_bytes(const std::filesystem::path& path, uint64_t size) const {
  require_available_bytes(path, size + std::min(options_.min_available_bytes / 4, max_spare_bytes));
}

SpaceStatus DiskSpace::get_status() const {
  SpaceStatus status{.reserved_bytes = volumes_.front().reserved_bytes};
  for (const Volume& volume : volumes_) {
    const uint64_t available_bytes =
        &volume == &volumes_.front() ? UINT64_MAX : volume.available_bytes.load();
    const bool is_waiting = volume.essential_wait_count > 0;
    const bool is_exhausted = is_waiting || volume.has_failed_allocation;
    // Frames add nothing to the signer's volume.
    status.is_full |= is_exhausted ||
                      (volume.directory_name == "trace" && available_bytes < volume.min_available_bytes / 2);
    if (!status.is_waiting &&
        (is_exhausted || volume.deferrable_wait_count > 0 || available_bytes < volume.min_available_bytes))
      status.directory_name = volume.directory_name;
    status.is_waiting |= is_waiting;
  }
  return status;
}

bool DiskSpace::is_trace_volume_low() const {
  const auto volume = std::ranges::find(volumes_, "trace", &Volume::directory_name);
  return volume != volumes_.end() && volume->available_bytes / 3 < volume->min_available_bytes / 2;
}

bool DiskSpace::has_exhausted_volume() const {
  return std::ranges::any_of(volumes_, [](const Volume& volume) {
    return volume.available_bytes < std::clamp(volume.min_available_bytes, min_start_bytes, 2 * mebibyte);
  });
}

}  // namespace lemark
