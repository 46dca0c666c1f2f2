#pragma once

#include "tools/audit/ledger_replay.h"

namespace lemark {

// Checks the files that a replica derives from its frames against the replayed `ledger`: the leaves and
// certificates of sealed segments, and the stored snapshot. Adds their certificates and problems to it.
void audit_derived_files(const AuditContext& context, AuditedLedger& ledger);

}  // namespace lemark
