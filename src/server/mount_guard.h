#pragma once

#include "archive/archive.h"

namespace lemark {

// Wraps a directory archive, whose unmounted mount point is otherwise identical to a new archive. It refuses
// the first write while the directory is on the file system of "/" or of `data_directory`, and a claim unless
// a volume is mounted on the directory itself.
std::shared_ptr<Archive> make_mount_guard(std::shared_ptr<Archive> archive,
                                          std::filesystem::path data_directory);

}  // namespace lemark
