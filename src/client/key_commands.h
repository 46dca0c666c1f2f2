#pragma once

// The requests that manage a member's delegated keys. Each has a random reference and the current time, and
// is submitted like a transfer. Its receipt has the outcome `settled` if the ledger has applied it.

#include "client/client.h"

namespace lemark {

// Reads every page.
std::vector<ListedKey> list_all_keys(Client& client, const std::string& member = {});
// Gives the record of the key with which the client signs, or nothing if that is its member's in the latest
// known configuration. Any other key fails with permission_denied.
void find_own_key_async(Client& client, Callback<std::optional<ListedKey>> callback,
                        LogIndex after_index = 0);
std::optional<ListedKey> find_own_key(Client& client);

// It reads from the ledger. The client's key signs the certificate, and must submit the request.
TransferRequest create_add_key_request(Client& client, KeyGrant grant);
TransferRequest create_revoke_key_request(const Client& client, const KeyRevocation& revocation);
// `recovery_id` is that of the KeysAnswer whose keys the caller has checked.
TransferRequest create_resume_keys_request(const Client& client, uint64_t recovery_id);

}  // namespace lemark
