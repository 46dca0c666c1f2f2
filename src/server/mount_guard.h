#pragma once

#include "archive/archive.h"

namespace lemark {

// Wraps a directory archive, and refuses the first write to it while it is on the file system of "/" or of
// `data_directory`. The mount point of an unmounted volume is otherwise identical to a new archive.
std::shared_ptr<Archive> make_mount_guard(std::shared_ptr<Archive> archive,
                                          std::filesystem::path data_directory);

}  // namespace lemark
