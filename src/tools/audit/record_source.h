#pragma once

#include "receipt/recovery.h"
#include "storage/log_store.h"

namespace lemark {

// A directory of data directories, such as D/data, stands for its children. Throws unless each of the
// results is a data directory or an archive.
std::vector<std::filesystem::path> expand_directories(const std::vector<std::filesystem::path>& arguments);

struct LedgerSource {
  std::filesystem::path directory;
  std::vector<std::filesystem::path> archives;
  // An archive keeps the segments that these discarded, beside those that replaced them.
  std::vector<Recovery> recoveries;
  EntryId start_id;  // Reading starts after this entry, which ends a frame.
};

// Returns false to stop the reading.
using RecordVisitor = std::function<bool(const LogRecord&)>;

// The first index of each file of the log in `directory`, in increasing order. Empty for an archive.
std::vector<LogIndex> list_log_indexes(const std::filesystem::path& directory);
// The last entry of the log in `directory`, or the genesis entry if it has none.
EntryId read_last_log_id(const std::filesystem::path& directory);
// An upper bound, since log files are preallocated.
uint64_t estimate_frame_bytes(const LedgerSource& source, LogIndex last_index);

// Passes the records of a data directory or an archive directory to `visit_record`, in index order and
// once each. Where the log has a gap, it takes frames from sealed segments in `directory`, then in
// `archives`. Adds a description of each torn or damaged range of the log to `damage`.
void read_ledger_records(const LedgerSource& source, const RecordVisitor& visit_record,
                         std::vector<std::string>& damage);
// The same for the frames through `last_index`. Throws Error(corrupt_data) if none ends there.
void read_ledger_frames(const LedgerSource& source, LogIndex last_index,
                        const std::function<void(const SharedFrame&)>& visit_frame);

}  // namespace lemark
