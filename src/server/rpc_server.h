#pragma once

#include "http2/server.h"
#include "server/denial_check.h"
#include "server/submit_queue.h"
#include "server/unary_call.h"

namespace lemark {

constexpr size_t default_max_request_bytes = size_t{16} << 10;

// The client port of a replica. Services add their methods before start_server, as in ledger_service.cc. It
// is never destroyed once started, because lemarkd ends through exit_process.
class RpcServer {
 public:
  // The state of one RPC thread.
  struct Thread {
    Thread(ServiceContext& context, http2::EventLoop& event_loop) : loop(context, event_loop) {}

    ServiceLoop loop;
    SubmitQueue submit_queue{loop};
    DenialCheck denial_check{loop};
  };
  using SharedStream = std::shared_ptr<http2::Stream>;

  explicit RpcServer(ServiceContext& context)
      : context_(context), threads_(context.config.rpc_thread_count) {}

  // Adds a method that any key may call. `path` is "/package.Service/Method".
  void add_public_method(const std::string& path,
                         std::function<SharedStream(const http2::IncomingCall&)> create_stream);
  // Adds a method for the parties. Any other caller is refused before a message is read.
  void add_method(const std::string& path, std::function<SharedStream(Thread&, SharedCaller)> create_stream);

  // `handle_call` runs on an RPC thread for each call of a known party, and checks what the party may
  // do. It must not block. An Error from it fails the call.
  template <typename Request, typename Response>
  void add_unary_method(const std::string& path,
                        void (*handle_call)(ServiceContext&, UnaryCall<Request, Response>&),
                        size_t max_request_bytes = default_max_request_bytes) {
    add_method(path, [=](Thread& thread, SharedCaller caller) {
      return std::make_shared<UnaryCall<Request, Response>>(thread.loop, std::move(caller), max_request_bytes,
                                                            handle_call);
    });
  }

  // Throws Error(io_failure) if it cannot listen.
  void start_server(const TlsIdentity& identity);
  // These are thread-safe.
  void set_ready(bool is_ready) { is_ready_ = is_ready; }
  bool is_ready() const { return is_ready_; }
  void replace_identity(const TlsIdentity& identity) { server_->replace_identity(identity); }

 private:
  ServiceContext& context_;
  std::unordered_map<std::string, std::function<SharedStream(const http2::IncomingCall&)>> methods_;
  std::vector<std::unique_ptr<Thread>> threads_;  // Each thread creates its own element.
  std::atomic<bool> is_ready_ = false;
  std::unique_ptr<http2::Server> server_;
};

}  // namespace lemark
