#pragma once

#include <list>
#include <mutex>

#include "common/types.h"
#include "io/file_system.h"

namespace lemark {

// Passes every call to another file system, and measures how long its opens and reads have been waiting.
// It must outlive its files.
class MonitoredFileSystem final : public FileSystem {
 public:
  explicit MonitoredFileSystem(FileSystem& base) : base_(base) {}

  // The age of the oldest read in progress, or zero.
  Duration get_read_stall_duration() const;

  std::shared_ptr<File> open_file(const std::filesystem::path& path, OpenMode mode) override;
  bool has_path(const std::filesystem::path& path) const override { return base_.has_path(path); }
  std::vector<std::string> list_directory(const std::filesystem::path& path) const override {
    return base_.list_directory(path);
  }
  void create_directories(const std::filesystem::path& path) override { base_.create_directories(path); }
  void rename_file(const std::filesystem::path& source, const std::filesystem::path& target) override {
    base_.rename_file(source, target);
  }
  void remove_file(const std::filesystem::path& path) override { base_.remove_file(path); }
  void sync_directory(const std::filesystem::path& path) override { base_.sync_directory(path); }
  uint64_t get_available_bytes(const std::filesystem::path& path) const override {
    return base_.get_available_bytes(path);
  }

 private:
  class MonitoredFile;
  class PendingRead;

  FileSystem& base_;
  mutable std::mutex mutex_;
  std::list<std::chrono::steady_clock::time_point> read_start_times_;  // Oldest first.
};

}  // namespace lemark
