#pragma once

#include "server/rpc_server.h"

namespace lemark {

void add_proposal_method(RpcServer& server);

}  // namespace lemark
