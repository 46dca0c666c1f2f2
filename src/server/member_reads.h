#pragma once

#include "lemark/v1/ledger.grpc.pb.h"
#include "server/rpc_server.h"

namespace lemark {

// Adds the methods Watch and GetSignedTransfer.
void add_member_read_methods(RpcServer& server, v1::Ledger::AsyncService& service);

}  // namespace lemark
