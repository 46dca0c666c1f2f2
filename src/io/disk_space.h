#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "common/types.h"
#include "io/file_system.h"
#include "io/space_status.h"

namespace lemark {

struct DiskSpaceOptions {
  std::filesystem::path data_directory;
  std::filesystem::path trace_directory;
  std::filesystem::path signer_directory;
  uint64_t min_available_bytes = 0;
  // Called between two attempts of a write. It sleeps, and may end the process.
  std::function<void()> pause_write;
};

// The space on the volumes of one replica. Free space can vanish at any time, since other programs use it
// too. So each volume has a preallocated reserve file, which shrinks when an essential write needs its space,
// and grows again once there is enough. Thread-safe.
class DiskSpace {
 public:
  // The directories exist.
  explicit DiskSpace(DiskSpaceOptions options);

  // Waits until each volume has space for the small files of a start, and then starts the thread that
  // measures the volumes and fills their reserve files.
  void start_monitoring();
  // From then on, essential writes leave Volume::start_reserve_bytes for the next start.
  void finish_start() { is_starting_ = false; }

  // Repeats `write` while it throws NoSpaceError.
  void run_write(WritePriority priority, const std::function<void()>& write);
  // Throws NoSpaceError unless a deferrable write of `size` bytes to `path` leaves space for the archiver's
  // small writes, with which it frees more.
  void require_spare_bytes(const std::filesystem::path& path, uint64_t size) const;

  // None of these waits for a disk. The status ignores the data volume's free space, which the log measures.
  SpaceStatus get_status() const;
  // True from well before the trace directory's own volume makes the replica refuse writes.
  bool is_trace_volume_low() const;
  // True if any volume is low and has almost no space left.
  bool has_exhausted_volume() const;

 private:
  struct Volume {
    std::string_view directory_name;
    std::filesystem::path directory;
    uint64_t device = 0;
    uint64_t min_available_bytes = 0;
    uint64_t max_reserved_bytes = 0;
    // The trace can be pruned only after a start has created a segment. It is 0 on the other volumes.
    uint64_t start_reserve_bytes = 0;
    std::atomic<uint64_t> available_bytes = UINT64_MAX;
    std::atomic<uint64_t> reserved_bytes = 0;
    // The reserve file cannot grow although space seems available, as under a quota.
    std::atomic<bool> has_failed_allocation = false;
    std::atomic<int> deferrable_wait_count = 0;
    std::atomic<int> essential_wait_count = 0;
    std::mutex reserve_mutex;  // Held while the reserve file changes.
  };

  void add_volume(std::string_view directory_name, const std::filesystem::path& directory,
                  uint64_t min_available_bytes, uint64_t max_reserved_bytes);
  // Returns the data directory's volume if `path` is on none of them.
  Volume& find_volume(const std::filesystem::path& path);
  static void fill_reserve(Volume& volume);
  // Returns false if `priority` may take no more.
  bool release_reserve(Volume& volume, WritePriority priority) const;

  const DiskSpaceOptions options_;
  std::deque<Volume> volumes_;  // The first is that of the data directory.
  std::atomic<bool> is_starting_ = true;
  std::jthread thread_;
};

}  // namespace lemark
