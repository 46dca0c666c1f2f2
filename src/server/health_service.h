#pragma once

#include <atomic>

#include "grpc/health/v1/health.grpc.pb.h"

namespace lemark {

// grpc.health.v1.Health/Check. gRPC's own implementation starts up to 16 polling threads, which take
// every socket event first and then wake the RPC thread that it belongs to (journal/throughput.md).
class HealthService final : public grpc::health::v1::Health::Service {
 public:
  void set_ready(bool is_ready) { is_ready_ = is_ready; }

  grpc::Status Check(grpc::ServerContext* /*context*/, const grpc::health::v1::HealthCheckRequest* request,
                     grpc::health::v1::HealthCheckResponse* response) override {
    if (!request->service().empty())
      return {grpc::StatusCode::NOT_FOUND, "only the whole server has a status"};
    response->set_status(is_ready_ ? grpc::health::v1::HealthCheckResponse::SERVING
                                   : grpc::health::v1::HealthCheckResponse::NOT_SERVING);
    return grpc::Status::OK;
  }

 private:
  std::atomic<bool> is_ready_ = false;
};

}  // namespace lemark
