#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>
#include <random>
#include <regex>

#include "archive/forwarding_archive.h"
#include "archive/volume_identity.h"
#include "common/error.h"

namespace lemark {
namespace {

using std::filesystem::path;
using VolumeId = std::pair<dev_t, ino_t>;

constexpr auto max_temporary_file_age = std::chrono::hours(24);

[[noreturn]] void throw_system_error(const path& target) {
  const std::error_code code(errno, std::generic_category());
  throw_error(ErrorCode::unavailable, "cannot stat {}: {}", target.string(), code.message());
}

// Keeps the directory that `root` names at the construction accessible, whatever is mounted there later.
class OpenDirectory {
 public:
  explicit OpenDirectory(const path& root) : descriptor_(::open(root.c_str(), O_PATH | O_CLOEXEC)) {
    if (descriptor_ >= 0) return;
    if (errno != ENOENT) throw_system_error(root);
    throw_error(ErrorCode::unavailable, "archive directory {} does not exist", root.string());
  }
  OpenDirectory(const OpenDirectory&) = delete;
  OpenDirectory& operator=(const OpenDirectory&) = delete;
  ~OpenDirectory() { ::close(descriptor_); }

  path get_path() const { return fmt::format("/proc/self/fd/{}", descriptor_); }
  VolumeId get_volume_id() const {
    struct stat status {};
    if (::fstat(descriptor_, &status) != 0) throw_system_error(get_path());
    return {status.st_dev, status.st_ino};
  }

 private:
  int descriptor_;
};

// A crash leaves its temporary file behind. A failure only postpones the removal.
void remove_old_temporary_files(const path& directory) {
  const auto min_write_time = std::filesystem::file_time_type::clock::now() - max_temporary_file_age;
  std::error_code code;
  for (std::filesystem::directory_iterator entry(directory, code), end; !code && entry != end;
       entry.increment(code)) {
    if (entry->path().extension() == ".tmp" && entry->last_write_time(code) < min_write_time && !code)
      std::filesystem::remove(entry->path(), code);
  }
}

class VolumeArchive final : public ForwardingArchive {
 public:
  VolumeArchive(const path& root, const std::string& writer_name)
      : ForwardingArchive(make_directory_archive(get_posix_file_system(), root, writer_name)),
        root_(root),
        writer_name_(writer_name) {}

  void write_object(const std::string& name, ByteView content) override {
    call_bound_volume([&](const path& root) {
      open_archive(root)->write_object(name, content);
      if (name.ends_with(".frames")) remove_old_temporary_files((root / name).parent_path());
    });
  }
  Bytes read_back_object(const std::string& name, size_t max_bytes) override {
    return call_bound_volume(
        [&](const path& root) { return open_archive(root)->read_back_object(name, max_bytes); });
  }
  std::string read_object_identity(const std::string& name) override {
    return call_bound_volume([&](const path& root) {
      open_archive(root)->read_back_object(name, 1);
      return read_file_identity(root, name);
    });
  }
  // A listing decides whether a volume is registered, so the next write must reach the same one.
  std::vector<std::string> list_objects(const std::string& directory) override {
    return call_volume([&](const path& root) { return open_archive(root)->list_objects(directory); }, false);
  }
  std::string find_foreign_object() override {
    static const std::regex expected_names(
        R"(\d+|claims|identity|generations|refills|(catalog|checks)-[0-9a-f]+|lost\+found|\..*)");
    for (const std::string& name :
         call_bound_volume([](const path& root) { return get_posix_file_system().list_directory(root); })) {
      if (!std::regex_match(name, expected_names)) return name;
    }
    return "";
  }

  void reset_volume_binding() override {
    const std::lock_guard lock(mutex_);
    bound_volume_id_.reset();
    has_volume_changed_ = false;
  }

 private:
  std::shared_ptr<Archive> open_archive(const path& root) const {
    std::random_device random_device;
    return make_directory_archive(
        get_posix_file_system(), root,
        fmt::format("{}-{:016x}", writer_name_, std::uniform_int_distribution<uint64_t>()(random_device)));
  }

  // Returns false if any call since the last reset has reached another volume.
  bool bind_volume(VolumeId volume_id) {
    const std::lock_guard lock(mutex_);
    if (!bound_volume_id_) bound_volume_id_ = volume_id;
    has_volume_changed_ = has_volume_changed_ || bound_volume_id_ != volume_id;
    return !has_volume_changed_;
  }

  template <typename Call>
  std::invoke_result_t<Call, path> call_volume(const Call& call, bool requires_bound_volume) {
    const OpenDirectory directory(root_);
    if (!bind_volume(directory.get_volume_id()) && requires_bound_volume)
      throw_error(ErrorCode::unavailable, "a volume was mounted or unmounted on {}", root_.string());
    const std::string open_path = directory.get_path();
    try {
      return call(open_path);
    } catch (const Error& error) {
      std::string message = error.what();
      if (const size_t offset = message.find(open_path); offset != std::string::npos)
        message.replace(offset, open_path.size(), root_.string());
      throw Error(error.get_code(), message);
    }
  }
  template <typename Call>
  std::invoke_result_t<Call, path> call_bound_volume(const Call& call) {
    return call_volume(call, true);
  }

  const path root_;
  const std::string writer_name_;
  std::mutex mutex_;
  std::optional<VolumeId> bound_volume_id_;
  bool has_volume_changed_ = false;
};

}  // namespace

std::shared_ptr<Archive> make_volume_archive(const std::filesystem::path& root,
                                             const std::string& writer_name) {
  return std::make_shared<VolumeArchive>(root, writer_name);
}

}  // namespace lemark
