#pragma once

// Reads the data directory of a running replica, and changes nothing in it. The replica can remove any file
// at any time, so each is opened as soon as it is known to be needed. Whatever is read must be verified.

#include <map>

#include "audit/stored_snapshot.h"
#include "history/catalog_entry.h"

namespace lemark {

// Keeps files readable after their removal. They occupy the replica's disk until they are taken, so it holds
// only as many as an eighth of the free space. Thread-safe.
class PinnedFiles {
 public:
  explicit PinnedFiles(const std::filesystem::path& directory);

  // Does nothing beyond the limit, or if the file is absent.
  void pin_file(const std::filesystem::path& path);
  // Returns the pinned file, or else opens it now.
  std::shared_ptr<const File> take_file(const std::filesystem::path& path);

 private:
  std::mutex mutex_;
  std::map<std::filesystem::path, std::shared_ptr<const File>> files_;
  uint64_t remaining_bytes_;
};

// What the last file of a log holds.
struct LogTail {
  std::vector<CommitCertificate> certificates;  // Unverified, in increasing order.
  LogIndex last_checkpoint_index = 0;           // It may be uncommitted.
};
LogTail read_log_tail(const std::filesystem::path& data_directory);

// The frames of the log and of the local segments, from `first_index` on.
class ReplicaFrames {
 public:
  ReplicaFrames(const std::filesystem::path& data_directory, LogIndex first_index);

  // Passes the frames of `range`, whose last entry has committed, so that no truncation concerns them. Throws
  // Error(not_found) at a gap.
  void read_frames(IndexRange range, const std::function<void(const Frame&)>& visit_frame);

 private:
  using Paths = std::map<LogIndex, std::filesystem::path>;  // By their first indexes.

  PinnedFiles pinned_files_;
  Paths log_paths_;
  Paths segment_paths_;
};

// The part of the ledger that a replica has verified in its archives.
class ArchivedPrefix {
 public:
  using ArchiveLoader = std::function<std::vector<std::shared_ptr<Archive>>()>;

  // It includes the lost ranges of `history`, which no backup can hold.
  ArchivedPrefix(const std::filesystem::path& data_directory, const ConfigurationHistory& history);

  LogIndex get_next_index() const { return next_index_; }
  // Returns the frontier at get_next_index(), which is above 1. It calls `load_archives` only if the replica
  // has evicted that.
  MerkleFrontier read_frontier(const ArchiveLoader& load_archives) const;

 private:
  std::filesystem::path history_directory_;
  LogIndex next_index_ = 1;
  std::optional<CatalogEntry> last_entry_;  // Unless a lost range ends the prefix.
};

}  // namespace lemark
