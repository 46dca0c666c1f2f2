#pragma once

#include "archive/archive.h"

namespace lemark {

// Wraps a directory archive, whose unmounted mount point is otherwise identical to a new archive. It refuses
// the first write while the directory is on the file system of "/" or of `data_directory`, and a claim unless
// a volume is mounted on the directory itself.
std::shared_ptr<Archive> make_mount_guard(std::shared_ptr<Archive> archive,
                                          std::filesystem::path data_directory);

// Wraps an S3 archive, and refuses its claims: nothing tells an empty bucket from a mistyped one. With
// `allow_local_archives`, it does not wrap a server on this host.
std::shared_ptr<Archive> make_bucket_guard(std::shared_ptr<Archive> archive, bool allow_local_archives);

}  // namespace lemark
