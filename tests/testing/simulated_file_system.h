#pragma once

#include <functional>
#include <map>

#include "io/file_system.h"

namespace lemark {

// The probability that each call of a kind throws Error(io_failure).
struct FailureRates {
  double read = 0;
  double write = 0;  // Every mutating call other than a sync. A failed write_at may be partly applied.
  double sync = 0;   // A failed sync_data discards a random part of the file's unsynced writes.
};

// File contents by path relative to the copied directory.
struct DirectoryImage {
  struct FileImage {
    Bytes prefix;       // The bytes after it are zero.
    uint64_t size = 0;  // At least prefix.size().
  };
  std::map<std::filesystem::path, FileImage> files;
  std::map<std::filesystem::path, uint64_t> inode_numbers;
};

// One in-memory disk. Equal seeds and calls give equal results. Preallocated space uses no memory.
class SimulatedFileSystem final : public FileSystem {
 public:
  explicit SimulatedFileSystem(uint64_t seed);
  ~SimulatedFileSystem() override;

  std::shared_ptr<File> open_file(const std::filesystem::path& path, OpenMode mode) override;
  bool has_path(const std::filesystem::path& path) const override;
  std::vector<std::string> list_directory(const std::filesystem::path& path) const override;
  void create_directories(const std::filesystem::path& path) override;
  void rename_file(const std::filesystem::path& source, const std::filesystem::path& target) override;
  void remove_file(const std::filesystem::path& path) override;
  void sync_directory(const std::filesystem::path& path) override;
  uint64_t get_available_bytes(const std::filesystem::path& path) const override;

  // Keeps a random subset of the unsynced 512-byte sector writes, size changes and directory changes.
  // A rename is atomic. Files that were open fail from then on. Cancels any scheduled failure.
  void lose_power();

  void set_failure_rates(FailureRates rates);
  FailureRates get_failure_rates() const;
  // After `success_count` more mutating calls, the next `failure_count` ones throw Error(io_failure).
  // The default models a crash at that call, and (0, 0) cancels the schedule.
  void schedule_failures(uint64_t success_count, uint64_t failure_count = UINT64_MAX);
  uint64_t get_injected_failure_count() const;
  // A call that would raise the total of all file sizes above `capacity_bytes` throws Error(io_failure).
  void set_capacity(uint64_t capacity_bytes);
  uint64_t get_used_bytes() const;
  // `observe_eviction` gets each call of File::evict_cached_prefix, and must not use this file system.
  using EvictionObserver = std::function<void(const std::filesystem::path& path, uint64_t size)>;
  void set_eviction_observer(EvictionObserver observe_eviction);

  // These model an operator or a hostile host. They are recursive, durable at once, and never fail.
  DirectoryImage copy_directory(const std::filesystem::path& path) const;
  // Replaces everything under `path`. Every restored file has a new identity.
  void restore_directory(const std::filesystem::path& path, const DirectoryImage& image);
  // As restore_directory, but each file keeps the identity that it had in `image`, like a volume's snapshot.
  void revert_directory(const std::filesystem::path& path, const DirectoryImage& image);
  void remove_directory(const std::filesystem::path& path);
  // Inverts the byte at `offset`, which is below the size of the existing file `path`.
  void corrupt_byte(const std::filesystem::path& path, uint64_t offset);

 private:
  struct State;
  class OpenFile;
  std::shared_ptr<State> state_;
};

}  // namespace lemark
