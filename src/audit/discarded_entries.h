#pragma once

// What disaster recoveries have discarded from the ledgers of earlier replicas.

#include "audit/findings.h"
#include "receipt/recovery.h"

namespace lemark {

// The entries from first_index to the end of a ledger.
struct DiscardedTail {
  Recovery recovery;
  LogIndex first_index = 0;
  bool has_other_recovery = false;  // The tail holds a recovery that the history lacks.
};

// The number of leading checkpoints that both ledgers have. Requires equal first checkpoints.
size_t count_common_checkpoints(const AuditedLedger& first, const AuditedLedger& second);

// The number of leading recoveries that both histories have.
size_t count_common_recoveries(const ConfigurationHistory& first, const ConfigurationHistory& second);

bool is_discarded_snapshot(const ConfigurationHistory& history, const StoredSnapshot& snapshot);

// The sides of a fork can have equal entry IDs, so only a ledger that has passed the recovery shows where
// `ledger` is on the other side. `recovered` may be one, and has the first checkpoint of `ledger`.
std::optional<DiscardedTail> find_discarded_tail(const ConfigurationHistory& history,
                                                 const AuditedLedger& ledger,
                                                 const AuditedLedger* recovered = nullptr);
std::string describe_discarded_tail(const DiscardedTail& tail, const AuditedLedger& ledger);

}  // namespace lemark
