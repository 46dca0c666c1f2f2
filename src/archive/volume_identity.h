#pragma once

// Values that a copy of a file does not share with its original. A clone of a volume keeps every attribute of
// its files, so they include the names under which the host reaches that volume.

#include <filesystem>
#include <string>

namespace lemark {

// Returns a value without white space for the file `name` below `root`. It stays the same across mounts and
// reboots. Throws Error(not_found) if the file is absent, and Error(unavailable) after another failure.
std::string read_file_identity(const std::filesystem::path& root, const std::string& name);

// Returns the persistent ID of the block device with the sysfs directory `device_directory`, or "".
std::string read_device_identity(const std::filesystem::path& device_directory);

// Returns the server of the mount `mount_id` in `mount_table`, which has the format of /proc/self/mountinfo.
// Returns "" for a local mount.
std::string find_mount_server(std::istream& mount_table, uint64_t mount_id);

}  // namespace lemark
