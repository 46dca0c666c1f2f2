#pragma once

#include "client/client.h"
#include "http2/stream.h"

namespace lemark {

// Client::call_method with protobuf messages.
template <typename Response>
Response call_replica(Client& client, ReplicaId replica, Duration timeout, std::string_view method,
                      const auto& request) {
  return http2::parse_proto<Response>(
      client.call_method(replica, method, request.SerializeAsString(), timeout));
}

}  // namespace lemark
