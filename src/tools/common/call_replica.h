#pragma once

#include "client/client.h"
#include "client/connections.h"

namespace lemark {

// Makes one blocking unary call, without retries, on the channel of `client` to `replica`. `method` belongs
// to a generated stub, such as &v1::Ledger::Stub::GetHistory. Throws an Error that names the replica.
template <typename Stub, typename Request, typename Response>
Response call_replica(Client& client, ReplicaId replica, Duration timeout,
                      grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                      const Request& request) {
  grpc::ClientContext context;
  set_configuration_number(context, client.get_context().get_configuration()->number);
  context.set_deadline(to_grpc_deadline(Clock::now() + timeout));
  Response response;
  const grpc::Status status = (Stub(client.get_channel(replica)).*method)(&context, request, &response);
  if (!status.ok()) throw attribute_error(replica, from_grpc_status(status));
  return response;
}

}  // namespace lemark
