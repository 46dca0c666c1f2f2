#pragma once

#include "audit/record_source.h"
#include "audit/segment_files.h"

namespace lemark {

template <typename StoredFile>
struct FrameCopy {
  StoredFile file;
  LogIndex last_shared_index = UINT64_MAX;  // Its later entries are of another branch.
};

// Finds the files, other than the log of source.directory, that may hold an entry of source.branch. Not
// thread-safe.
class FrameCopies {
 public:
  explicit FrameCopies(const LedgerSource& source);

  // Those that stay longest on the branch come first, then those that start latest, then the source's own.
  std::vector<FrameCopy<SegmentFile>> find_segments(LogIndex index, bool includes_other_directories);
  // Searches the source's log/damaged/, and with `includes_other_logs` the logs and log/damaged/ of the other
  // directories. Those of the log that ends highest come first, since others may end in replaced entries.
  std::vector<FrameCopy<StoredLogFile>> find_log_files(LogIndex index, bool includes_other_logs);

 private:
  // A whole log, or one quarantined file.
  struct Log {
    std::vector<StoredLogFile> files;
    bool is_own = false;
    LogIndex last_shared_index = UINT64_MAX;
    std::optional<EntryId> last_id;  // Read at the first use.
  };

  LedgerBranch branch_;
  bool is_data_directory_;
  std::vector<SegmentFiles> frames_objects_;
  std::vector<SegmentFiles> manifests_;  // Only if other branches exist.
  std::vector<Log> logs_;
};

// source.directory, and then each other directory of source.archives.
std::vector<std::filesystem::path> list_source_directories(const LedgerSource& source);

}  // namespace lemark
