#include "server/rpc_server.h"

namespace lemark {
namespace {

// Adds half of this on average, to a request and to its response (journal/rpc-server.md).
constexpr auto max_poll_interval = std::chrono::microseconds(500);

}  // namespace

void RpcServer::add_public_method(const std::string& path,
                                  std::function<SharedStream(const http2::IncomingCall&)> create_stream) {
  methods_[path] = std::move(create_stream);
}

void RpcServer::add_method(const std::string& path,
                           std::function<SharedStream(Thread&, SharedCaller)> create_stream) {
  add_public_method(path, [this, create_stream = std::move(create_stream)](const http2::IncomingCall& call) {
    std::unique_ptr<Thread>& thread = threads_[call.loop_index];
    if (!thread) thread = std::make_unique<Thread>(context_, call.loop);
    try {
      return create_stream(*thread,
                           context_.callers.get_caller(call.client_key, call.headers.configuration_number));
    } catch (const Error& error) {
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
