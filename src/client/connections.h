#pragma once

#include <map>

#include "client/context.h"
#include "client/errors.h"
#include "client/executor.h"
#include "client/signing_thread.h"
#include "client/types.h"
#include "http2/client_connection.h"
#include "rpc/conversions.h"
#include "rpc/fork_conversions.h"
#include "rpc/member_conversions.h"

namespace lemark {

// The slowest supported link. It bounds the time for which a replica can hold its client by slow messages.
constexpr size_t min_link_bytes_per_millisecond = 16;
// Allows for a receipt with its own certificate and proof.
constexpr size_t max_expected_receipt_bytes = 2048;

// A unary call that has started. It is empty if the call has failed at once.
struct CallHandle {
  std::weak_ptr<http2::Stream> stream;
  std::weak_ptr<http2::ClientConnection> connection;

  // Both objects exist while it holds.
  bool is_open() const { return !stream.expired() && stream.lock()->is_open(); }
};

// Whether a call may use the connection of another client, which fails it by closing.
enum class ConnectionSharing : uint8_t { allowed, forbidden };

// One client's identity and its connections to the replicas.
// Methods run on the executor's thread, unless they are marked as thread-safe.
class Connections {
 public:
  Connections(ClientContext& context, std::string name, const SigningKey& key, ClientOptions options);

  // Thread-safe.
  ClientContext& get_context() const { return context_; }
  const std::string& get_name() const { return name_; }
  const SigningKey& get_key() const { return key_; }
  // Null unless the key is external.
  SigningThread* get_signing_thread() const { return signing_thread_.get(); }
  const ClientOptions& get_options() const { return options_; }
  Executor& get_executor() { return executor_; }
  // For how long responses of `byte_count` bytes may extend a timeout while they arrive. A third of the
  // option `timeout` remains for other replicas.
  Duration get_download_allowance(size_t byte_count) const {
    return std::min<Duration>(std::chrono::milliseconds(byte_count / min_link_bytes_per_millisecond),
                              options_.timeout * 2 / 3);
  }
  // The deadline of a call that starts now. All of its stages share it.
  TimePoint compute_deadline() const { return Clock::now() + options_.timeout; }
  Duration get_duplicate_window() const {
    return std::chrono::seconds(context_.get_configuration()->duplicate_window_seconds);
  }
  // Selects among the nearest replicas.
  uint64_t get_spread_index() const { return spread_index_; }

  // Returns whether a response is arriving slowly from `replica`, and no other replica would be faster. The
  // first slow site does not count, since its own link may be the cause.
  bool should_await_download(ReplicaId replica, const http2::ClientConnection& connection, TimePoint now);
  // Returns `replica` and the other replicas of its site.
  ReplicaSet get_site_replicas(ReplicaId replica) const;
  // Opens a connection if there is none. Throws Error(invalid_argument) unless the configuration has
  // `replica`.
  const std::shared_ptr<http2::ClientConnection>& get_connection(ReplicaId replica);
  // Unless this client has its own, returns the connection of another client with the same thread and key, or
  // null. After a failure, one TLS handshake then serves many clients.
  std::shared_ptr<http2::ClientConnection> find_shared_connection(ReplicaId replica) const;
  // `method` is such as "Ledger/Submit".
  http2::CallHeaders create_headers(std::string_view method, std::optional<TimePoint> deadline = {}) const;
  // Makes one call, and passes its encoded response or its error to `callback`.
  CallHandle start_encoded_call(ReplicaId replica, std::string_view method, std::string_view request,
                                TimePoint deadline, Callback<ByteView> callback, ConnectionSharing sharing);
  // The same with a converted response.
  template <typename Answer, typename Response>
  CallHandle start_call(ReplicaId replica, std::string_view method,
                        const google::protobuf::MessageLite& request, TimePoint deadline,
                        Callback<Answer> callback, ConnectionSharing sharing = ConnectionSharing::allowed);
  // It uses this client's own connection, so the polling client keeps one to every voter for the others.
  void request_replica_status(ReplicaId replica, TimePoint deadline, Callback<ReplicaStatus> callback);
  // Call it while requests wait. One client of the context then polls the status of every voter.
  void track_replicas(TimePoint now);
  // Sends the report of ForkDetector, if one is due. Each round of polls calls it.
  void exchange_fork_reports(TimePoint now);
  bool is_polling() const { return is_polling_; }
  // Asks `replica` for configurations that the context lacks, unless a request to it is in progress or
  // recent.
  void refresh_configurations(ReplicaId replica);
  // A lagging replica refuses a new key unless the request names a later configuration. The refusal of a
  // request with `configuration_number` is final if a majority answers, and no replica reports a later one.
  void confirm_refusal(uint64_t configuration_number, std::function<void(bool is_final)> callback);

  // Cancels every call, and fails later ones.
  void close_connections();
  bool is_closed() const { return is_closed_; }
  static Error create_closed_error();

 private:
  struct Endpoint {
    std::shared_ptr<http2::ClientConnection> connection;
    PublicKey replica_key{};  // A disaster recovery can reassign the IDs of a discarded configuration.
  };
  struct RefusalCheck {
    std::vector<std::pair<uint64_t, std::function<void(bool)>>> callbacks;  // With configuration numbers.
    ReplicaSet voters = 0;
    ReplicaSet finished_replicas = 0;
    ReplicaSet answering_replicas = 0;
    uint64_t max_configuration_number = 0;
  };

  void poll_replicas();
  void advance_refusal_check(ReplicaId replica, const Result<ReplicaStatus>& result);

  ClientContext& context_;
  const std::string name_;
  const SigningKey key_;
  const ClientOptions options_;
  Executor executor_;
  const uint64_t spread_index_;
  const std::unique_ptr<SigningThread> signing_thread_;
  http2::TlsContext tls_context_;
  std::map<ReplicaId, Endpoint> endpoints_;
  std::map<uint64_t, std::shared_ptr<http2::Stream>> borrowing_calls_;  // On other clients' connections.
  uint64_t call_count_ = 0;
  std::array<TimePoint, max_replica_count> next_refresh_times_;
  std::map<ReplicaId, TimePoint> slow_download_times_;  // The latest of each replica.
  RefusalCheck refusal_check_;
  bool is_polling_ = false;
  bool was_poll_denied_ = false;
  bool is_closed_ = false;
};

template <typename Answer, typename Response>
CallHandle Connections::start_call(ReplicaId replica, std::string_view method,
                                   const google::protobuf::MessageLite& request, TimePoint deadline,
                                   Callback<Answer> callback, ConnectionSharing sharing) {
  auto convert_response = [replica, callback = std::move(callback)](const Result<ByteView>& response) {
    if (const auto* error = std::get_if<Error>(&response)) return callback(*error);
    Result<Answer> answer =
        capture_error([&] { return from_proto(http2::parse_proto<Response>(std::get<ByteView>(response))); });
    if (const auto* error = std::get_if<Error>(&answer)) answer = create_bad_answer_error(replica, *error);
    callback(std::move(answer));
  };
  return start_encoded_call(replica, method, request.SerializeAsString(), deadline,
                            std::move(convert_response), sharing);
}

}  // namespace lemark
