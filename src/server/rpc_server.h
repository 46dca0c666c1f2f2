#pragma once

#include <grpcpp/impl/service_type.h>

#include "rpc/credentials.h"
#include "server/health_service.h"
#include "server/unary_call.h"

namespace lemark {

// The gRPC server of a replica, with reflection and health. Each thread has its own completion queue.
// Services add their methods before start_server, as in ledger_service.cc. It is never destroyed once
// started, because lemarkd ends through exit_process.
class RpcServer {
 public:
  // Asks gRPC for the next call of one method on `queue`.
  using Listener = std::function<void(grpc::ServerCompletionQueue& queue)>;

  RpcServer(ServiceContext& context, TlsIdentity identity);

  ServiceContext& get_context() { return context_; }

  // AsyncService is a generated class, such as v1::Ledger::AsyncService.
  template <typename AsyncService>
  AsyncService& add_service() {
    auto service = std::make_unique<AsyncService>();
    builder_.RegisterService(service.get());
    return static_cast<AsyncService&>(*services_.emplace_back(std::move(service)));
  }

  template <typename Service, typename Request, typename Response>
  using RequestMethod = void (Service::*)(grpc::ServerContext*, Request*,
                                          grpc::ServerAsyncResponseWriter<Response>*, grpc::CompletionQueue*,
                                          grpc::ServerCompletionQueue*, void*);

  // `handle_call` runs on an RPC thread for each call of a known party, and checks what the party may
  // do. It must not block. An Error from it fails the call.
  template <typename Service, typename Request, typename Response>
  void add_unary_method(std::type_identity_t<Service>& service,
                        RequestMethod<Service, Request, Response> request_method,
                        void (*handle_call)(ServiceContext&, UnaryCall<Request, Response>&)) {
    add_listener([=, this, &service](grpc::ServerCompletionQueue& queue) {
      accept_call(service, request_method, handle_call, queue);
    });
  }
  void add_listener(Listener listener) { listeners_.push_back(std::move(listener)); }

  // Throws Error(io_failure) if it cannot listen.
  void start_server();
  // Both are thread-safe.
  void set_ready(bool is_ready) { health_service_.set_ready(is_ready); }
  void replace_identity(TlsIdentity identity) { credentials_->replace_identity(std::move(identity)); }

 private:
  template <typename Service, typename Request, typename Response>
  void accept_call(Service& service, RequestMethod<Service, Request, Response> request_method,
                   void (*handle_call)(ServiceContext&, UnaryCall<Request, Response>&),
                   grpc::ServerCompletionQueue& queue) {
    const auto call = std::make_shared<UnaryCall<Request, Response>>(context_);
    void* tag = create_completion_tag([=, this, &service, &queue](bool is_ok) {
      accept_call(service, request_method, handle_call, queue);
      if (is_ok)
        call->admit_call(queue, call->get_request().ByteSizeLong(),
                         [=, this, &call = *call] { handle_call(context_, call); });
    });
    (service.*request_method)(&call->get_server_context(), &call->get_request(), &call->get_writer(), &queue,
                              &queue, tag);
  }

  ServiceContext& context_;
  std::shared_ptr<ReloadableServerCredentials> credentials_;
  std::vector<std::unique_ptr<grpc::Service>> services_;
  HealthService health_service_;
  std::vector<Listener> listeners_;
  grpc::ServerBuilder builder_;
  std::vector<std::unique_ptr<grpc::ServerCompletionQueue>> queues_;
  std::unique_ptr<grpc::Server> server_;
  std::vector<std::jthread> threads_;
};

}  // namespace lemark
