#pragma once

#include "audit/ledger_replay.h"

namespace lemark {

// Execution checks only that a majority has signed a key import. This recomputes each of ledger.key_imports
// from the frames that it covers, and adds a problem if it differs. If the audit began after those frames and
// cannot read them, it adds a warning.
void check_key_imports(const AuditContext& context, AuditedLedger& ledger);

}  // namespace lemark
