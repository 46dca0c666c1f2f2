#pragma once

#include "tools/audit/record_source.h"

namespace lemark {

// How far the files of a directory show that a ledger extends.
struct KnownEntries {
  LogIndex last_index = 0;
  // Also counts an archived segment that continues the ledger, but whose upload was interrupted.
  LogIndex last_sealed_index = 0;
};

// Examines the log, log/damaged/ and the segments of source.directory for entries after `last_id`. Ignores
// those that a later term has replaced, or that source.recoveries have discarded. `configuration_number`
// is that of the last checkpoint through `last_id`, or 0 if it is unknown.
KnownEntries find_known_entries(const LedgerSource& source, EntryId last_id, uint64_t configuration_number);

}  // namespace lemark
