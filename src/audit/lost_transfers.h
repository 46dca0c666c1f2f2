#pragma once

#include "audit/findings.h"
#include "presentation/formats.h"

namespace lemark {

// Returns an array with the fields of each transfer that a recovery in `history` discarded from one of
// `ledgers`. `certified` says whether one of them proves that it had committed. `resubmitted_as` is the
// transaction ID under which the recovered ledger has its member and reference, or null. That ledger is the
// longest one of the latest epoch in `ledgers` and `archive_ledgers`, and also shows the other side of a
// fork.
Json list_lost_transfers(const ConfigurationHistory& history, const std::vector<AuditedLedger>& ledgers,
                         const std::vector<AuditedLedger>& archive_ledgers,
                         const std::vector<std::filesystem::path>& archives);

}  // namespace lemark
