#include "audit/snapshot_directory.h"

#include "history/certified_catalog.h"

namespace lemark {

std::filesystem::path locate_snapshot_directory(const std::filesystem::path& directory) {
  return exists(directory / "snapshots") ? directory / "snapshots" : directory;
}

std::filesystem::path locate_certified_catalog(const std::filesystem::path& directory) {
  const bool is_in_parent = exists(directory / "certified") && !exists(directory / "history");
  if (!is_in_parent) return directory / "history" / certified_catalog_file_name;
  // If `directory` is a symbolic link, ".." is the parent of its target, and not the data directory.
  const std::filesystem::path link_parent = (directory / "..").lexically_normal();
  return (exists(link_parent / "history") ? link_parent : directory / "..") / "history" /
         certified_catalog_file_name;
}

SharedStoredSnapshot load_certified_snapshot(WorkerPool& pool, const Configuration& genesis,
                                             const std::filesystem::path& directory) {
  auto snapshot = std::make_shared<StoredSnapshot>(open_certified_snapshot(
      genesis, read_snapshot_proof(get_posix_file_system(), directory), directory / "pieces"));
  locate_pieces(pool, {directory / "pieces"}, *snapshot);
  return snapshot;
}

}  // namespace lemark
