#pragma once

// The reference of a resend that was answered as a replay has an entry that moved no money. Its member's
// queries get the status of the payment instead, as its report did. A member can sign such an entry with any
// content, so other parties get the entry itself.

#include "client/client.h"

namespace lemark {

// False if resolve_resend_status would return `answer`, the answer to `query`, which must include the
// receipt.
bool may_be_resend_status(const Client& client, const StatusQuery& query, const TransferAnswer& answer);

// Blocks, and throws the errors of the client.
TransferAnswer resolve_resend_status(Client& client, const StatusQuery& query, const TransferAnswer& answer);

}  // namespace lemark
