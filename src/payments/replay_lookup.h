#pragma once

// A BIC can move and a clock can be corrected after a transfer has executed. So a refusal that depends on
// either applies only to a transfer that is no replay.

#include "client/client.h"

namespace lemark {

// Returns why `transfer` must not be sent as a new payment under `configuration`, if it must not.
std::optional<Error> find_new_payment_refusal(const Configuration& configuration,
                                              const TransferRequest& transfer, Timestamp max_created_at);

// Calls `callback` with the present answer of the transfer that `transfer` repeats, if any. It sends no
// transfer. Without `has_created_at`, transfer.created_at is ignored.
void find_replay_async(Client& client, TransferRequest transfer, bool has_created_at,
                       Callback<std::optional<TransferAnswer>> callback);
std::optional<TransferAnswer> find_replay(Client& client, const TransferRequest& transfer,
                                          bool has_created_at);

}  // namespace lemark
