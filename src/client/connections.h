#pragma once

#include <grpcpp/grpcpp.h>

#include <list>
#include <map>

#include "client/context.h"
#include "client/event_loop.h"
#include "client/types.h"
#include "lemark/v1/ledger.grpc.pb.h"
#include "rpc/conversions.h"
#include "rpc/credentials.h"
#include "rpc/member_conversions.h"

namespace lemark {

// One client's identity and its channels to the replicas.
// Methods run on the executor's thread, unless they are marked as thread-safe.
class Connections {
 public:
  using Stub = v1::Ledger::Stub;
  template <typename Request, typename Response>
  using UnaryMethod = std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> (Stub::*)(
      grpc::ClientContext*, const Request&, grpc::CompletionQueue*);

  Connections(ClientContext& context, std::string name, const SigningKey& key, ClientOptions options);

  // Thread-safe.
  ClientContext& get_context() const { return context_; }
  const std::string& get_name() const { return name_; }
  const SigningKey& get_key() const { return key_; }
  const ClientOptions& get_options() const { return options_; }
  Executor& get_executor() { return executor_; }
  // Thread-safe. Both throw Error(invalid_argument) unless the configuration has `replica`.
  std::shared_ptr<grpc::Channel> get_channel(ReplicaId replica);
  std::shared_ptr<Stub> get_stub(ReplicaId replica);
  // Thread-safe. The next call to `replica` opens a new connection.
  void reset_channel(ReplicaId replica);
  // Each call takes the next replica in turn, and starts to connect to it if it is a voter without a
  // connection.
  void connect_next_voter();

  // Makes one call, and passes its converted response or its error to `callback`.
  template <typename Answer, typename Request, typename Response>
  void start_call(ReplicaId replica, UnaryMethod<Request, Response> method, const Request& request,
                  TimePoint deadline, Callback<Answer> callback);
  void request_replica_status(ReplicaId replica, TimePoint deadline, Callback<ReplicaStatus> callback);
  // Asks the replicas for their leader, as often as the tracker permits.
  void poll_replicas(TimePoint now);
  // Asks `replica` for configurations that the context lacks, unless a request to it is in progress or
  // recent.
  void refresh_history(ReplicaId replica);
  // A lagging replica refuses a new key unless the request names a later configuration. The refusal of a
  // request with `configuration_number` is final if a majority answers, and no replica reports a later one.
  void confirm_refusal(uint64_t configuration_number, std::function<void(bool is_final)> callback);
  // Resets each established connection that does not answer a status request, since it may be half-open.
  void check_connections();

  // Cancels every call, and fails later ones.
  void close_connections();
  bool is_closed() const { return is_closed_; }
  static Error create_closed_error();

 private:
  struct Endpoint {
    std::shared_ptr<grpc::Channel> channel;
    std::shared_ptr<Stub> stub;
    PublicKey replica_key{};  // A disaster recovery can reassign the IDs of a discarded configuration.
  };
  struct RefusalCheck {
    std::vector<std::pair<uint64_t, std::function<void(bool)>>> callbacks;  // With configuration numbers.
    ReplicaSet voters = 0;
    ReplicaSet finished_replicas = 0;
    ReplicaSet answering_replicas = 0;
    uint64_t max_configuration_number = 0;
  };

  Endpoint get_endpoint(ReplicaId replica);
  void advance_refusal_check(ReplicaId replica, const Result<ReplicaStatus>& result);

  ClientContext& context_;
  const std::string name_;
  const SigningKey key_;
  const ClientOptions options_;
  Executor executor_;
  std::mutex mutex_;
  std::map<ReplicaId, Endpoint> endpoints_;
  std::list<grpc::ClientContext*> active_calls_;
  std::array<TimePoint, max_replica_count> next_refresh_times_;
  size_t connection_check_count_ = 0;
  RefusalCheck refusal_check_;
  TimePoint next_connection_check_time_;
  bool is_closed_ = false;
};

bool is_retryable(const Error& error);
Error create_timeout_error(Duration timeout, std::string_view last_failure);
// Prefixes the message of `error` with the name of `replica`.
Error attribute_error(ReplicaId replica, const Error& error);
// For an answer that is malformed or does not verify. The code is `unavailable`, so the request is retried.
Error create_bad_answer_error(ReplicaId replica, const Error& cause);

template <typename Answer, typename Request, typename Response>
void Connections::start_call(ReplicaId replica, UnaryMethod<Request, Response> method, const Request& request,
                             TimePoint deadline, Callback<Answer> callback) {
  if (is_closed_) return callback(create_closed_error());
  const auto stub = capture_error([&] { return get_stub(replica); });
  if (const auto* error = std::get_if<Error>(&stub)) return callback(*error);

  struct Call {
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> reader;
    Response response;
    grpc::Status status;
  };
  auto call = std::make_shared<Call>();
  call->context.set_deadline(to_grpc_deadline(deadline));
  set_configuration_number(call->context, context_.get_configuration()->number);
  call->reader = (*std::get<0>(stub).*method)(&call->context, request, executor_.get_queue());
  const auto position = active_calls_.insert(active_calls_.end(), &call->context);
  auto finish_call = [this, call, position, replica, callback = std::move(callback)](bool /*is_ok*/) {
    active_calls_.erase(position);
    if (!call->status.ok()) return callback(attribute_error(replica, from_grpc_status(call->status)));
    Result<Answer> answer = capture_error([&] { return from_proto(call->response); });
    if (const auto* error = std::get_if<Error>(&answer)) answer = create_bad_answer_error(replica, *error);
    callback(std::move(answer));
  };
  call->reader->Finish(&call->response, &call->status, executor_.create_tag(std::move(finish_call)));
}

}  // namespace lemark
