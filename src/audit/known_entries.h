#pragma once

#include "audit/record_source.h"

namespace lemark {

// Returns how far the log, log/damaged/ and the segments of source.directory show that the ledger extends
// beyond `last_id`. Ignores entries that a later term has replaced, or that are not on source.branch.
LogIndex find_last_known_index(const LedgerSource& source, EntryId last_id);

}  // namespace lemark
