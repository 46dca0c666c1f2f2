#include "startup/mount_guard.h"

#include <sys/stat.h>

#include <regex>

#include "archive/forwarding_archive.h"
#include "common/error.h"
#include "history/archive_registry.h"

namespace lemark {
namespace {

bool is_same_file_system(const std::filesystem::path& left, const std::filesystem::path& right) {
  struct stat left_status {};
  struct stat right_status {};
  return stat(left.c_str(), &left_status) == 0 && stat(right.c_str(), &right_status) == 0 &&
         left_status.st_dev == right_status.st_dev;
}

class MountGuard final : public ForwardingArchive {
 public:
  MountGuard(std::shared_ptr<Archive> archive, std::filesystem::path data_directory)
      : ForwardingArchive(std::move(archive)), data_directory_(std::move(data_directory)) {}

  void write_object(const std::string& name, ByteView content) override {
    const std::filesystem::path root = get_location();
    if ((is_same_file_system(root, "/") || is_same_file_system(root, data_directory_)) &&
        list_objects(archive_marker_directory).empty() && list_objects(format_archive_directory(0)).empty()) {
      throw_error(ErrorCode::unavailable,
                  "it is empty and on the file system of / or of data_directory, so its volume is probably "
                  "unmounted; to use that file system, set history.allow_local_archives");
    }
    if (name.starts_with(archive_claim_directory) && is_same_file_system(root, root / "..")) {
      throw_unknown_archive(*this, "it is empty and not the root of a file system");
    }
    ForwardingArchive::write_object(name, content);
  }

 private:
  std::filesystem::path data_directory_;
};

class BucketGuard final : public ForwardingArchive {
 public:
  using ForwardingArchive::ForwardingArchive;

  void write_object(const std::string& name, ByteView content) override {
    if (name.starts_with(archive_claim_directory))
      throw_unknown_archive(*this, "it is new, and no operator has confirmed its URL");
    ForwardingArchive::write_object(name, content);
  }
};

}  // namespace

std::shared_ptr<Archive> make_mount_guard(std::shared_ptr<Archive> archive,
                                          std::filesystem::path data_directory) {
  return std::make_shared<MountGuard>(std::move(archive), std::move(data_directory));
}

std::shared_ptr<Archive> make_bucket_guard(std::shared_ptr<Archive> archive, bool allow_local_archives) {
  static const std::regex loopback_url(R"(^https?://(127(\.\d+){3}|localhost|\[::1\])[:/])");
  if (allow_local_archives && std::regex_search(archive->get_location(), loopback_url)) return archive;
  return std::make_shared<BucketGuard>(std::move(archive));
}

}  // namespace lemark
