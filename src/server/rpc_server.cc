#include "server/rpc_server.h"

namespace lemark {
namespace {

// Adds half of this on average, to a request and to its response (journal/flow-control.md).
constexpr auto max_poll_interval = std::chrono::milliseconds(1);

// The call of a key that belongs to no party of the replica's configuration. It keeps none of its input.
class UnknownKeyCall final : public http2::Stream {
 public:
  UnknownKeyCall(RpcServer::Thread& thread, const PublicKey& key, std::string reason)
      : thread_(thread), key_(key), reason_(std::move(reason)) {}

 private:
  void handle_start() override {
    discard_input();
    ServiceContext& context = thread_.loop.get_context();
    thread_.denial_check.confirm_denial(
        {ErrorCode::permission_denied, reason_}, [&context, key = key_] { context.callers.get_caller(key); },
        [&context, self = shared_from_this()](const Error& error) {
          context.metrics.count_request_error(error.get_code());
          self->finish_output(http2::to_status(error));
        });
  }
  void handle_message(ByteView /*message*/) override {}

  RpcServer::Thread& thread_;
  const PublicKey key_;
  const std::string reason_;
};

}  // namespace

void RpcServer::add_public_method(const std::string& path,
                                  std::function<SharedStream(const http2::IncomingCall&)> create_stream) {
  methods_[path] = std::move(create_stream);
}

void RpcServer::add_method(const std::string& path,
                           std::function<SharedStream(Thread&, SharedCaller)> create_stream) {
  add_public_method(
      path,
      [this, create_stream = std::move(create_stream)](const http2::IncomingCall& call) -> SharedStream {
        std::unique_ptr<Thread>& thread = threads_[call.loop_index];
        if (!thread) thread = std::make_unique<Thread>(context_, call.loop);
        try {
          return create_stream(
              *thread, context_.callers.get_caller(call.client_key, call.headers.configuration_number));
        } catch (const Error& error) {
          // PortProbe has the replica's own key, and needs an answer without a majority too.
          if (error.get_code() == ErrorCode::permission_denied && call.client_key &&
              *call.client_key != context_.host.get_public_key())
            return std::make_shared<UnknownKeyCall>(*thread, *call.client_key, error.what());
          context_.metrics.count_request_error(error.get_code());
          throw;
        }
      });
}

void RpcServer::start_server(const TlsIdentity& identity) {
  const auto accept_call = [this](const http2::IncomingCall& call) {
    const auto found = methods_.find(call.headers.path);
    return found == methods_.end() ? nullptr : found->second(call);
  };
  const http2::ServerOptions options{
      .listen_address = context_.config.client_listen_address,
      .thread_count = threads_.size(),
      .max_poll_interval = max_poll_interval,
      .find_quota = [this](const PublicKey& key) { return context_.callers.find_quota(key); },
      .accept_call = accept_call};
  try {
    server_ = std::make_unique<http2::Server>(options, identity);
  } catch (const Error& error) {
    throw_error(error.get_code(), "client_listen_address: {}", error.what());
  }
}

}  // namespace lemark
