#pragma once

#include "receipt/recovery.h"
#include "storage/log_store.h"

namespace lemark {

// Lists the files with `extension` under `directory`, at any depth.
std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory,
                                              std::string_view extension);

// Returns the index with which the file name of a sealed segment's object starts.
LogIndex parse_first_index(const std::filesystem::path& path);

// A directory of data directories, such as D/data, stands for its children. Throws unless each of the
// results is a data directory or an archive.
std::vector<std::filesystem::path> expand_directories(const std::vector<std::filesystem::path>& arguments);

struct LedgerSource {
  std::filesystem::path directory;
  std::vector<std::filesystem::path> archives;
  // An archive keeps the segments that these discarded, beside those that replaced them.
  std::vector<Recovery> recoveries;
};

// Passes the records of a data directory or an archive directory to `visit_record`, in index order and
// once each. Where the log has a gap, it takes frames from sealed segments in `directory`, then in
// `archives`. Returns a description of each torn or damaged range of the log.
std::vector<std::string> read_ledger_records(const LedgerSource& source,
                                             const std::function<void(const LogRecord&)>& visit_record);
// The same for the frames through `last_index`, which an audit has verified. Later damage does not matter.
void read_ledger_frames(const LedgerSource& source, LogIndex last_index,
                        const std::function<void(const SharedFrame&)>& visit_frame);

}  // namespace lemark
