#pragma once

// An alias entry uses up the own reference of a resend that has been answered under another one, so that the
// ledger refuses that reference to every client. It moves no money, and its payload holds the Binding. Its
// outcome is that of the resend: a settled open_account, or a rejected transfer of the amount 0.

#include "client/client.h"
#include "tools/payments/instruction.h"

namespace lemark {

// False if the fields exclude an alias entry. Otherwise parse_alias_entry decides.
bool may_be_alias_entry(const Receipt& receipt);

// Returns nothing for any other entry. Otherwise it returns the entry's binding, without may_execute. But a
// resend that has only expired can still be sent under its original's reference, so it keeps
// `stored_binding`.
std::optional<Binding> parse_alias_entry(const SignedTransfer& entry,
                                         const std::optional<Binding>& stored_binding = std::nullopt);

// True if the resend of `entry`, which must be an alias entry, has got DT01.
bool is_alias_of_expired_resend(const SignedTransfer& entry);

// Returns nothing unless `answer` is a receipt, AM05 or an expiry. `resend` must be an ISO 20022
// transaction.
std::optional<TransferRequest> create_alias_entry(const PaymentInstruction& resend,
                                                  const InstructionAnswer& answer);

// `lookup_index` is a commit index at which the reference of `alias` was unused, on the ledger of
// `recovery_salt`. The value is false if another entry has used the reference.
void submit_alias_entry(Client& client, TransferRequest alias, LogIndex lookup_index, int64_t recovery_salt,
                        Callback<bool> callback);

}  // namespace lemark
