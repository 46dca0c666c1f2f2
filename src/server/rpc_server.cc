#include "server/rpc_server.h"

#include <grpcpp/ext/proto_server_reflection_plugin.h>

#include "common/named_thread.h"
#include "server/process.h"

namespace lemark {
namespace {

constexpr size_t listeners_per_method = 8;
constexpr int max_streams_per_connection = 4096;
// gRPC shrinks its flow-control windows as its buffers approach this size.
constexpr size_t max_grpc_buffer_bytes = size_t{1} << 30;
// Reflection and health checks run on gRPC's own threads.
constexpr int max_synchronous_thread_count = 32;

grpc::ServerBuilder create_builder() {
  grpc::reflection::InitProtoReflectionServerBuilderPlugin();
  return {};
}

}  // namespace

RpcServer::RpcServer(ServiceContext& context, TlsIdentity identity)
    : context_(context),
      credentials_(std::make_shared<ReloadableServerCredentials>(std::move(identity))),
      builder_(create_builder()) {
  add_tls_port(builder_, context.config.client_listen_address, credentials_);
  builder_.RegisterService(&health_service_);
  builder_.SetMaxReceiveMessageSize(max_rpc_message_bytes);
  builder_.AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, max_streams_per_connection);
  builder_.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  // gRPC decompresses a message before it applies the size limit.
  builder_.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder_.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  builder_.SetResourceQuota(
      grpc::ResourceQuota().Resize(max_grpc_buffer_bytes).SetMaxThreads(max_synchronous_thread_count));
}

void RpcServer::start_server() {
  for (size_t index = 0; index < context_.config.rpc_thread_count; ++index) {
    queues_.push_back(builder_.AddCompletionQueue());
  }
  server_ = builder_.BuildAndStart();
  if (!server_) {
    throw_error(ErrorCode::io_failure, "client_listen_address: cannot listen on {}",
                context_.config.client_listen_address);
  }
  for (const auto& queue : queues_) {
    for (const Listener& listener : listeners_) {
      for (size_t index = 0; index < listeners_per_method; ++index) listener(*queue);
    }
    threads_.push_back(start_named_thread(
        "rpc", ThreadClass::relay, [&queue = *queue] { run_or_exit([&] { run_completion_queue(queue); }); }));
  }
}

}  // namespace lemark
