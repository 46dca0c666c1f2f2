#pragma once

#include "client/client.h"
#include "tools/common/options.h"

namespace lemark {

// Creates a client with its own context, as the identity that load_identity returns.
std::unique_ptr<Client> connect_client(const ConnectionOptions& options, std::string_view default_party);

}  // namespace lemark
