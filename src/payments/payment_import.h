#pragma once

// A search finds a payment by its identity, or by its marker. Releases 1.0.0 and 1.1.0 wrote neither, nor do
// users' own programs. The import gives each such payment a duplicate entry with an identity.
// The functions block, and throw the errors of the client.

#include "client/client.h"

namespace lemark {

struct ImportProgress {
  size_t imported_count = 0;
  // Of those, the payments whose payload is not one transaction. Only their MsgId and amount identify them.
  size_t unreadable_count = 0;
  LogIndex next_index = 0;  // The import is complete below it.
};

// Imports the member's payments from `first_index` on, and then records on the ledger that it has done so.
// It skips lost entries, and repeats each record that a search can no longer find.
// Calls `report_progress` after each page of the member's feed. A repeated run imports nothing twice.
ImportProgress import_payments(Client& client, LogIndex first_index,
                               const std::function<void(const ImportProgress&)>& report_progress);

// Uses each of `references` that no permanent key has, so that it never pays, and repeats the lost records of
// the import. Then records on the ledger that the member has reconciled the lost ranges. Throws
// Error(invalid_argument) if no recovery has signed one.
void reconcile_lost_ranges(Client& client, std::span<const std::string> references);

// Throws Error(unavailable), with the next step of the upgrade, unless the ledger can recognise every resend
// of the member's ISO 20022 payments. Execution enforces the same, but cannot name that step.
void check_iso20022_support(Client& client);

}  // namespace lemark
