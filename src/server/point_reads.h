#pragma once

#include "server/rpc_server.h"

namespace lemark {

// Each throws unless `caller` may ask `query`, and returns the query for the replica.
BalanceQuery authorize_query(const Caller& caller, const BalanceQuery& query);
StatusQuery authorize_query(const Caller& caller, StatusQuery query);
// Throws unless `caller` may see `answer`, and removes the receipt if its own `query` has not asked for it.
void authorize_answer(const CallerRegistry& callers, const Caller& caller, const StatusQuery& query,
                      StatusAnswer& answer);

// Adds GetBalance, GetStatus and Read.
void add_point_read_methods(RpcServer& server);

}  // namespace lemark
