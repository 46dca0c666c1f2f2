#pragma once

#include "lemark/v1/ledger.grpc.pb.h"
#include "server/rpc_server.h"

namespace lemark {

// Adds GetBalance, GetStatus and Read.
void add_point_read_methods(RpcServer& server, v1::Ledger::AsyncService& service);

}  // namespace lemark
