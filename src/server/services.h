#pragma once

#include "server/rpc_server.h"

namespace lemark {

// Each adds one service of proto/lemark/v1/, and is defined in <name>_service.cc.
void add_ledger_service(RpcServer& server);
void add_operator_service(RpcServer& server);
// gRPC's health check and reflection.
void add_standard_services(RpcServer& server);

inline void add_all_services(RpcServer& server) {
  add_ledger_service(server);
  add_operator_service(server);
  add_standard_services(server);
}

}  // namespace lemark
