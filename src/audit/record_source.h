#pragma once

#include "audit/ledger_branch.h"
#include "audit/log_scan.h"
#include "history/manifest.h"

namespace lemark {

struct LedgerSource {
  std::filesystem::path directory;
  // Archives and data directories that supply what `directory` lacks.
  std::vector<std::filesystem::path> archives;
  LedgerBranch branch;
  EntryId start_id;  // Reading starts after this entry, which ends a frame.
  // Whether a frames object that does not match its digest is read if no intact copy exists. The caller must
  // then verify the frames by executing them.
  bool uses_damaged_objects = true;
};

struct SourceDamage {
  enum class Kind : uint8_t {
    benign,       // An interrupted last write, or a gap that a running replica can have.
    bypassed,     // The reading continued after it.
    unrecovered,  // It may hide or alter entries of which no intact copy was found.
  };
  Kind kind = Kind::bypassed;
  std::string description;
  LogIndex index = 0;  // The first entry that it may affect.
};

struct ReadReport {
  std::vector<SourceDamage> damage;
  // From the first entry that cannot be read to the last one that the directory's files show.
  std::optional<IndexRange> unread_range;
};

// An upper bound, since log files are preallocated.
uint64_t estimate_frame_bytes(const LedgerSource& source, LogIndex last_index);

// Passes the records of a data directory or an archive directory to `visit_record`, in index order and
// once each. Where the log has a gap, it takes frames from the intact segments of `directory` and `archives`,
// and then from their other logs and log/damaged/.
void read_ledger_records(const LedgerSource& source, const RecordVisitor& visit_record, ReadReport& report);
// The same for the frames through `last_index`. Throws Error(corrupt_data) if none ends there.
void read_ledger_frames(const LedgerSource& source, LogIndex last_index,
                        const std::function<void(const SharedFrame&)>& visit_frame);

}  // namespace lemark
