#pragma once

#include "tools/audit/record_source.h"
#include "tools/audit/segment_files.h"

namespace lemark {

// Finds the files, other than the log of source.directory, that may hold an entry. Not thread-safe.
class FrameCopies {
 public:
  explicit FrameCopies(const LedgerSource& source);

  // Those that start latest come first, and among them the source's own.
  std::vector<SegmentFile> find_segments(LogIndex index, bool includes_other_directories);
  // Searches the source's log/damaged/, and with `includes_other_logs` the logs and log/damaged/ of the other
  // directories. Those of the log that ends highest come first, since others may end in replaced entries.
  std::vector<StoredLogFile> find_log_files(LogIndex index, bool includes_other_logs);

 private:
  // A whole log, or one quarantined file.
  struct Log {
    std::vector<StoredLogFile> files;
    bool is_own = false;
    std::optional<EntryId> last_id;  // Read at the first use.
  };

  std::vector<SegmentFiles> frames_objects_;
  std::vector<Log> logs_;
};

// source.directory, and then each other directory of source.archives.
std::vector<std::filesystem::path> list_source_directories(const LedgerSource& source);

}  // namespace lemark
