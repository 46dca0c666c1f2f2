#include "archive/volume_identity.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/btrfs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <sstream>

#include "common/error.h"
#include "common/text.h"
#include "crypto/hash.h"

namespace lemark {
namespace {

using std::filesystem::path;

constexpr long zfs_super_magic = 0x2fc12fc1;

[[noreturn]] void throw_status_error(const path& target) {
  const std::error_code code(errno, std::generic_category());
  throw_error(code == std::errc::no_such_file_or_directory ? ErrorCode::not_found : ErrorCode::unavailable,
              "cannot stat {}: {}", target.string(), code.message());
}

struct statx read_status(const path& target) {
  struct statx status {};
  if (::statx(AT_FDCWD, target.c_str(), AT_STATX_FORCE_SYNC,
              STATX_INO | STATX_BTIME | STATX_CTIME | STATX_MNT_ID, &status) != 0)
    throw_status_error(target);
  return status;
}

std::string format_time(const statx_timestamp& time) {
  return fmt::format("{}.{}", time.tv_sec, time.tv_nsec);
}

std::string read_attribute(const path& attribute_path) {
  std::ifstream file(attribute_path);
  std::string value;
  std::getline(file, value);
  return value;
}

// Returns the sysfs directory of the Btrfs file system that holds `root`.
path find_btrfs_directory(const path& root) {
  const int descriptor = ::open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) throw_status_error(root);
  btrfs_ioctl_fs_info_args info{};
  const int result = ::ioctl(descriptor, BTRFS_IOC_FS_INFO, &info);
  ::close(descriptor);
  if (result != 0) throw_status_error(root);
  const std::string uuid = to_hex(ByteView(info.fsid));
  return fmt::format("/sys/fs/btrfs/{}-{}-{}-{}-{}", uuid.substr(0, 8), uuid.substr(8, 4), uuid.substr(12, 4),
                     uuid.substr(16, 4), uuid.substr(20));
}

// Btrfs reports an anonymous device number, and a clone of its devices keeps the ID of each subvolume.
std::string read_btrfs_device_identities(const path& root) {
  std::set<std::string> identities;
  std::error_code code;
  for (std::filesystem::directory_iterator device(find_btrfs_directory(root) / "devices", code), end;
       !code && device != end; device.increment(code))
    identities.insert(read_device_identity(device->path()));
  return fmt::format("{}", fmt::join(identities, ","));
}

std::string read_volume_identity(const path& root, const struct statx& status) {
  if (status.stx_dev_major != 0)
    return read_device_identity(
        fmt::format("/sys/dev/block/{}:{}", status.stx_dev_major, status.stx_dev_minor));
  struct statfs volume {};
  if (::statfs(root.c_str(), &volume) != 0) throw_status_error(root);
  // Their snapshots get another ID. That of other file systems can change at a reboot.
  const auto subvolume_id = std::bit_cast<uint64_t>(volume.f_fsid);
  if (volume.f_type == BTRFS_SUPER_MAGIC)
    return fmt::format("{:x}/{}", subvolume_id, read_btrfs_device_identities(root));
  if (volume.f_type == zfs_super_magic) return fmt::format("{:x}", subvolume_id);
  if ((status.stx_mask & STATX_MNT_ID) == 0) return "";
  std::ifstream mount_table("/proc/self/mountinfo");
  return find_mount_server(mount_table, status.stx_mnt_id);
}

}  // namespace

// NOLINTNEXTLINE(misc-no-recursion): the kernel stacks devices without cycles.
std::string read_device_identity(const path& device_directory) {
  if (const std::string number = read_attribute(device_directory / "partition"); !number.empty())
    return fmt::format("{}#{}", read_device_identity(device_directory / ".."), number);
  // The ID of an encrypted volume is in its header, which a clone has too.
  if (read_attribute(device_directory / "dm/uuid").starts_with("CRYPT-")) {
    std::error_code code;
    const std::filesystem::directory_iterator lower_device(device_directory / "slaves", code);
    if (lower_device != end(lower_device)) return read_device_identity(lower_device->path());
  }
  for (const char* name : {"dm/uuid", "md/uuid", "wwid", "device/wwid", "serial", "loop/backing_file"}) {
    if (std::string value = read_attribute(device_directory / name); !value.empty()) return value;
  }
  return "";
}

// The source of a bind mount can include its subdirectory, so only the server is the same in every namespace.
std::string find_mount_server(std::istream& mount_table, uint64_t mount_id) {
  const std::string prefix = fmt::format("{} ", mount_id);
  for (std::string line; std::getline(mount_table, line);) {
    const size_t separator_offset = line.find(" - ");
    if (!line.starts_with(prefix) || separator_offset == std::string::npos) continue;
    std::string type;
    std::string source;
    std::istringstream(line.substr(separator_offset + 3)) >> type >> source;
    if (source.starts_with("//")) return source.substr(0, source.find('/', 2));
    return type.starts_with("nfs") ? source.substr(0, source.find(":/")) : "";
  }
  return "";
}

// No program that copies a file can set its creation time or its change time. A tree of hard links shares
// both, but has a root of its own.
std::string read_file_identity(const path& root, const std::string& name) {
  const struct statx file = read_status(root / name);
  const struct statx directory = read_status(root);
  const std::string attributes = (file.stx_mask & STATX_BTIME) != 0
                                     ? fmt::format("{}-{}-{}", file.stx_ino, format_time(file.stx_btime),
                                                   format_time(directory.stx_btime))
                                     : format_time(file.stx_ctime);
  return to_hex(compute_sha256({to_byte_view(attributes + "/" + read_volume_identity(root, directory))}));
}

}  // namespace lemark
