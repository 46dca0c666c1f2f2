#include <algorithm>
#include <atomic>

#include "archive/archive.h"
#include "common/error.h"

namespace lemark {
namespace {

Bytes read_up_to(const File& file, uint64_t offset, size_t max_bytes) {
  const uint64_t size = file.get_size();
  return read_file_range(file, offset, std::min<uint64_t>(max_bytes, size - std::min(size, offset)));
}

class DirectoryArchive final : public Archive {
 public:
  DirectoryArchive(FileSystem& file_system, std::filesystem::path root, std::string writer_name)
      : file_system_(file_system), root_(std::move(root)), writer_name_(std::move(writer_name)) {}

  std::string get_location() const override { return root_; }

  void write_object(const std::string& name, ByteView content) override {
    require_root();
    const auto path = root_ / name;
    // A write that has timed out may still be running, so no two writes share a temporary file.
    const auto temporary_path = path.parent_path() / fmt::format("{}-{}.tmp", writer_name_, ++write_count_);
    file_system_.create_directories(path.parent_path());
    const auto file = file_system_.open_file(temporary_path, OpenMode::create_or_truncate);
    try {
      file->write_content(content);
      file->sync_data();
      publish_file(file_system_, temporary_path, path);
    } catch (const Error&) {
      describe_failure([&] { file_system_.remove_file(temporary_path); });
      throw;
    }
  }

  Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    return read_up_to(*open_object(name, OpenMode::read_random), offset, max_bytes);
  }

  Bytes read_back_object(const std::string& name, size_t max_bytes) override {
    const auto file = open_object(name, OpenMode::read_only);
    // Another writer may have renamed the file without syncing its directory yet.
    file_system_.sync_directory((root_ / name).parent_path());
    file->evict_cached_pages();
    return read_up_to(*file, 0, max_bytes);
  }

  std::vector<std::string> list_objects(const std::string& directory) override {
    require_root();
    if (!file_system_.has_path(root_ / directory)) return {};
    std::vector<std::string> names;
    for (const std::string& name : file_system_.list_directory(root_ / directory)) {
      if (!name.ends_with(".tmp")) names.push_back(fmt::format("{}/{}", directory, name));
    }
    return names;
  }

 private:
  void require_root() const {
    if (!file_system_.has_path(root_)) {
      throw_error(ErrorCode::unavailable, "archive directory {} does not exist", root_.string());
    }
  }

  std::shared_ptr<File> open_object(const std::string& name, OpenMode mode) const {
    try {
      return file_system_.open_file(root_ / name, mode);
    } catch (const Error&) {
      require_root();
      throw;
    }
  }

  FileSystem& file_system_;
  std::filesystem::path root_;
  std::string writer_name_;
  std::atomic<uint64_t> write_count_ = 0;
};

}  // namespace

std::shared_ptr<Archive> make_directory_archive(FileSystem& file_system, std::filesystem::path root,
                                                std::string writer_name) {
  return std::make_shared<DirectoryArchive>(file_system, std::move(root), std::move(writer_name));
}

}  // namespace lemark
