#pragma once

#include "io/disk_space.h"

namespace lemark {

// Passes every call to another file system, and repeats a write that finds no space, through
// DiskSpace::run_write. Only File::allocate_space throws NoSpaceError, since its callers can do without. It
// must outlive its files.
class WaitingFileSystem final : public FileSystem {
 public:
  WaitingFileSystem(FileSystem& base, DiskSpace& disk_space, WritePriority priority)
      : base_(base), disk_space_(disk_space), priority_(priority) {}

  std::shared_ptr<File> open_file(const std::filesystem::path& path, OpenMode mode) override;
  bool has_path(const std::filesystem::path& path) const override { return base_.has_path(path); }
  std::vector<std::string> list_directory(const std::filesystem::path& path) const override {
    return base_.list_directory(path);
  }
  void create_directories(const std::filesystem::path& path) override {
    run_write([&] { base_.create_directories(path); });
  }
  void rename_file(const std::filesystem::path& source, const std::filesystem::path& target) override {
    run_write([&] { base_.rename_file(source, target); });
  }
  void remove_file(const std::filesystem::path& path) override {
    run_write([&] { base_.remove_file(path); });
  }
  void sync_directory(const std::filesystem::path& path) override { base_.sync_directory(path); }
  uint64_t get_available_bytes(const std::filesystem::path& path) const override {
    return base_.get_available_bytes(path);
  }

 private:
  class WaitingFile;

  void run_write(const std::function<void()>& write) { disk_space_.run_write(priority_, write); }

  FileSystem& base_;
  DiskSpace& disk_space_;
  const WritePriority priority_;
};

}  // namespace lemark
