#pragma once

#include "client/client.h"
#include "tools/common/options.h"

namespace lemark {

// The ledger answered, and an operation had no effect.
constexpr int rejected_exit_status = 3;
// A payment waits in the queue, so it has neither settled nor been rejected.
constexpr int open_exit_status = 4;

// Creates a client with its own context, as the identity that load_identity returns.
// Its reads are no older than any receipt of a client with the same state directory.
std::unique_ptr<Client> connect_client(const ConnectionOptions& options, std::string_view default_party);
// Connects as `member`, the value of --member, which may be empty if another option names the party.
// Throws unless that party is `member` and is a member of the ledger.
std::unique_ptr<Client> connect_member(const ConnectionOptions& options, const std::string& member);
// get_minor_digits, also for a currency that governance has added since the client's configuration.
uint8_t fetch_minor_digits(Client& client, std::string_view currency);

}  // namespace lemark
