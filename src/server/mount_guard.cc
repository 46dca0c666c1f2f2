#include "server/mount_guard.h"

#include <sys/stat.h>

#include "common/error.h"
#include "history/manifest.h"

namespace lemark {
namespace {

bool is_same_file_system(const std::filesystem::path& left, const std::filesystem::path& right) {
  struct stat left_status {};
  struct stat right_status {};
  return stat(left.c_str(), &left_status) == 0 && stat(right.c_str(), &right_status) == 0 &&
         left_status.st_dev == right_status.st_dev;
}

class MountGuard final : public Archive {
 public:
  MountGuard(std::shared_ptr<Archive> archive, std::filesystem::path data_directory)
      : archive_(std::move(archive)), data_directory_(std::move(data_directory)) {}

  std::string get_location() const override { return archive_->get_location(); }

  void write_object(const std::string& name, ByteView content) override {
    if (is_local() && archive_->list_objects("identity").empty() &&
        archive_->list_objects(format_archive_directory(0)).empty()) {
      throw_error(ErrorCode::unavailable,
                  "it is empty and on the file system of / or of data_directory, so its volume is probably "
                  "unmounted; to use that file system, set history.allow_local_archives");
    }
    archive_->write_object(name, content);
  }
  Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    return archive_->read_range(name, offset, max_bytes);
  }
  Bytes read_back_object(const std::string& name, size_t max_bytes) override {
    return archive_->read_back_object(name, max_bytes);
  }
  std::vector<std::string> list_objects(const std::string& directory) override {
    return archive_->list_objects(directory);
  }

 private:
  bool is_local() const {
    return is_same_file_system(get_location(), "/") || is_same_file_system(get_location(), data_directory_);
  }

  std::shared_ptr<Archive> archive_;
  std::filesystem::path data_directory_;
};

}  // namespace

std::shared_ptr<Archive> make_mount_guard(std::shared_ptr<Archive> archive,
                                          std::filesystem::path data_directory) {
  return std::make_shared<MountGuard>(std::move(archive), std::move(data_directory));
}

}  // namespace lemark
