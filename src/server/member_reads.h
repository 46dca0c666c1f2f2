#pragma once

#include "server/rpc_server.h"

namespace lemark {

// Adds the methods Watch and GetSignedTransfer.
void add_member_read_methods(RpcServer& server);

}  // namespace lemark
