#include "client/connections.h"

#include "client/fork_detector.h"
#include "client/replica_tracker.h"

namespace lemark {
namespace {

constexpr Duration configuration_refresh_interval = std::chrono::milliseconds(100);
constexpr Duration poll_timeout = std::chrono::seconds(1);
// A program that ends sooner makes one TLS handshake, and not one per voter.
constexpr Duration first_poll_delay = std::chrono::milliseconds(30);
// A half-open connection closes within three intervals.
constexpr Duration min_keepalive_interval = std::chrono::seconds(1);
constexpr Duration max_keepalive_interval = std::chrono::seconds(10);

constexpr size_t max_shared_stream_count = 64;

// Of the calling thread.
std::weak_ptr<http2::ClientConnection>& get_shared_slot(const PublicKey& own_key,
                                                        const PublicKey& replica_key) {
  thread_local std::map<std::pair<PublicKey, PublicKey>, std::weak_ptr<http2::ClientConnection>> connections;
  return connections[{own_key, replica_key}];
}

// Each member has an idle connection to most voters, so pings grow with the members as polls do.
Duration compute_keepalive_interval(const Configuration& configuration) {
  PollShare share;
  share.set_member_count(configuration.members.size());
  return std::min(share.scale_interval(min_keepalive_interval), max_keepalive_interval);
}

bool is_shareable(const std::shared_ptr<http2::ClientConnection>& connection) {
  return connection && !connection->is_closed() && connection->get_stream_count() < max_shared_stream_count;
}

// Of the calling thread, whose transfers then wait for no handshake of another connection.
http2::EventLoop& get_handshake_loop() {
  thread_local http2::EventLoop loop("lemark-tls", ThreadClass::computation);
  return loop;
}

// The clients of one thread that have the same key share a context.
http2::TlsContext get_tls_context(const SigningKey& key) {
  thread_local std::map<PublicKey, std::weak_ptr<SSL_CTX>> contexts;
  if (http2::TlsContext context = contexts[key.get_public_key()].lock()) return context;
  std::erase_if(contexts, [](const auto& entry) { return entry.second.expired(); });
  http2::TlsContext context = http2::create_client_context(key);
  contexts[key.get_public_key()] = context;
  return context;
}

}  // namespace

Connections::Connections(ClientContext& context, std::string name, const SigningKey& key,
                         ClientOptions options)
    : context_(context),
      name_(std::move(name)),
      key_(key),
      options_(std::move(options)),
      executor_(context.assign_event_loop()),
      spread_index_(context.get_tracker().take_spread_index()),
      signing_thread_(key.is_external() ? std::make_unique<SigningThread>(key) : nullptr) {
  validate_party_name("name", name_);
}

ReplicaSet Connections::get_site_replicas(ReplicaId replica) const {
  const auto configuration = context_.get_configuration();
  ReplicaSet replicas = to_replica_set(replica);
  const ReplicaRecord* record = configuration->find_replica(replica);
  if (record == nullptr) return replicas;
  for (const ReplicaRecord& other : configuration->replicas) {
    if (other.site == record->site) replicas |= to_replica_set(other.id);
  }
  return replicas;
}

const std::shared_ptr<http2::ClientConnection>& Connections::get_connection(ReplicaId replica) {
  const auto configuration = context_.get_configuration();
  const ReplicaRecord* record = configuration->find_replica(replica);
  if (record == nullptr && !endpoints_.contains(replica)) {
    throw_error(ErrorCode::invalid_argument, "configuration {} has no replica {}", configuration->number,
                format_replica_name(replica));
  }
  auto& [connection, replica_key] = endpoints_[replica];
  if (record == nullptr || (connection && !connection->is_closed() && replica_key == record->public_key))
    return connection;
  if (connection) connection->close_connection("the replica has a new key");
  if (signing_thread_) tls_context_ = signing_thread_->get_tls_context();
  if (!tls_context_) tls_context_ = get_tls_context(key_);
  replica_key = record->public_key;
  connection = http2::ClientConnection::open_connection(
      executor_.get_loop(), {.address = record->client_address,
                             .server_key = record->public_key,
                             .tls_context = tls_context_,
                             .keepalive_interval = compute_keepalive_interval(*configuration),
                             .handshake_loop = &get_handshake_loop()});
  if (auto& slot = get_shared_slot(key_.get_public_key(), replica_key); !is_shareable(slot.lock()))
    slot = connection;
  return connection;
}

std::shared_ptr<http2::ClientConnection> Connections::find_shared_connection(ReplicaId replica) const {
  const auto configuration = context_.get_configuration();
  const ReplicaRecord* record = configuration->find_replica(replica);
  const auto own = endpoints_.find(replica);
  if (record == nullptr || (own != endpoints_.end() && own->second.connection->is_established()))
    return nullptr;
  auto connection = get_shared_slot(key_.get_public_key(), record->public_key).lock();
  const bool is_own = own != endpoints_.end() && own->second.connection == connection;
  return !is_own && is_shareable(connection) ? connection : nullptr;
}

http2::CallHeaders Connections::create_headers(std::string_view method,
                                               std::optional<TimePoint> deadline) const {
  return {fmt::format("/lemark.v1.{}", method), deadline, context_.get_configuration()->number};
}

CallHandle Connections::start_encoded_call(ReplicaId replica, std::string_view method,
                                           std::string_view request, TimePoint deadline,
                                           Callback<ByteView> callback, ConnectionSharing sharing) {
  const auto shared_connection =
      sharing == ConnectionSharing::allowed ? find_shared_connection(replica) : nullptr;
  const auto result = capture_error([&] {
    if (is_closed_) throw create_closed_error();
    return shared_connection ? shared_connection : get_connection(replica);
  });
  if (const auto* error = std::get_if<Error>(&result)) {
    callback(*error);
    return {};
  }
  executor_.add_work_count(1);
  const auto stream = std::make_shared<http2::UnaryStream>(
      [this, replica, call_id = ++call_count_, callback = std::move(callback)](const http2::Status& status,
                                                                               ByteView response) mutable {
        borrowing_calls_.erase(call_id);
        std::exchange(callback, nullptr)(status.is_ok() ? Result<ByteView>(response)
                                                        : attribute_error(replica, http2::to_error(status)));
        executor_.add_work_count(-1);
      });
  if (shared_connection) borrowing_calls_[call_count_] = stream;
  const auto& connection = std::get<0>(result);
  connection->start_call(create_headers(method, deadline), stream);
  stream->send_message(to_byte_view(request));
  stream->finish_output();
  return {stream, connection};
}

bool Connections::should_await_download(ReplicaId replica, const http2::ClientConnection& connection,
                                        TimePoint now) {
  if (!connection.get_download_progress().is_active(now)) return false;
  slow_download_times_[replica] = now;
  const ReplicaSet other_voters = context_.get_tracker().get_healthy_voters(now) & ~to_replica_set(replica);
  // The replicas of a site share its link, so only another site shows that the client's own link is slow.
  // If no other site is healthy, the replicas of this one are compared instead.
  ReplicaSet suspected_replicas = get_site_replicas(replica);
  if ((other_voters & ~suspected_replicas) == 0) suspected_replicas = to_replica_set(replica);
  const auto is_other_slow = [&](const auto& entry) {
    return !contains_replica(suspected_replicas, entry.first) && now - entry.second < options_.timeout;
  };
  return std::ranges::any_of(slow_download_times_, is_other_slow) || other_voters == 0;
}

void Connections::request_replica_status(ReplicaId replica, TimePoint deadline,
                                         Callback<ReplicaStatus> callback) {
  start_call<ReplicaStatus, v1::GetReplicaStatusResponse>(replica, "Ledger/GetReplicaStatus",
                                                          v1::GetReplicaStatusRequest(), deadline,
                                                          std::move(callback), ConnectionSharing::forbidden);
}

void Connections::track_replicas(TimePoint now) {
  if (is_closed_ || !context_.get_tracker().record_activity(now)) return;
  is_polling_ = true;
  executor_.schedule_task(now + first_poll_delay, [this] { poll_replicas(); });
}

void Connections::poll_replicas() {
  ReplicaTracker& tracker = context_.get_tracker();
  const TimePoint now = Clock::now();
  // Another client's key may be valid.
  if (std::exchange(was_poll_denied_, false) || is_closed_) {
    is_polling_ = false;
    return tracker.release_polling();
  }
  if (tracker.is_idle(now))
    return tracker.suspend_polling([this] { executor_.post_task([this] { poll_replicas(); }); });
  for (const ReplicaId replica : tracker.start_polls(now)) {
    request_replica_status(replica, now + poll_timeout, [this, replica](const Result<ReplicaStatus>& result) {
      if (is_closed_) return context_.get_tracker().cancel_poll(replica);
      const auto* status = std::get_if<ReplicaStatus>(&result);
      context_.get_tracker().finish_poll(replica, status, Clock::now());
      if (status == nullptr) {
        was_poll_denied_ |= std::get<Error>(result).get_code() == ErrorCode::permission_denied;
      } else if (status->configuration_number > context_.get_configuration()->number) {
        refresh_configurations(replica);
      }
    });
  }
  exchange_fork_reports(now);
  executor_.schedule_task(now + tracker.get_poll_check_interval(), [this] { poll_replicas(); });
}

void Connections::exchange_fork_reports(TimePoint now) {
  const auto detector = context_.get_fork_detector();
  const auto [report, receivers] = detector->take_report(*context_.get_configuration(), now);
  for (const ReplicaId replica : receivers) {
    start_call<ForkReport, v1::ForkReport>(
        replica, "Ledger/ExchangeForkReport", to_proto(report), now + poll_timeout,
        [this, detector](const Result<ForkReport>& result) {
          const auto* answer = std::get_if<ForkReport>(&result);
          if (answer != nullptr && answer->proof)
            detector->add_proof(*context_.get_configurations(), *answer->proof);
        });
  }
}

void Connections::refresh_configurations(ReplicaId replica) {
  const TimePoint now = Clock::now();
  if (replica >= max_replica_count || now < next_refresh_times_[replica]) return;
  next_refresh_times_[replica] = TimePoint::max();
  v1::GetHistoryRequest request;
  request.set_first_number(context_.get_configuration()->number + 1);
  auto adopt_page = [this, replica, first_number = request.first_number()](const Result<LinkPage>& result) {
    next_refresh_times_[replica] = Clock::now() + configuration_refresh_interval;
    const auto* page = std::get_if<LinkPage>(&result);
    if (page == nullptr || page->links.empty()) return;
    try {
      context_.extend_configurations(first_number, *page);
      next_refresh_times_[replica] = {};
    } catch (const Error&) {
      context_.get_tracker().record_failure(replica, Clock::now());
    }
  };
  start_call<LinkPage, v1::GetHistoryResponse>(replica, "Ledger/GetHistory", request, now + poll_timeout,
                                               std::move(adopt_page));
}

void Connections::confirm_refusal(uint64_t configuration_number, std::function<void(bool)> callback) {
  refusal_check_.callbacks.emplace_back(configuration_number, std::move(callback));
  if (refusal_check_.callbacks.size() > 1) return;
  const ReplicaSet voters = refusal_check_.voters = context_.get_tracker().get_voters();
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (!contains_replica(voters, replica)) continue;
    request_replica_status(
        replica, Clock::now() + poll_timeout,
        [this, replica](const Result<ReplicaStatus>& result) { advance_refusal_check(replica, result); });
  }
}

void Connections::advance_refusal_check(ReplicaId replica, const Result<ReplicaStatus>& result) {
  const auto* status = std::get_if<ReplicaStatus>(&result);
  if (status != nullptr || std::get<Error>(result).get_code() == ErrorCode::permission_denied)
    refusal_check_.answering_replicas |= to_replica_set(replica);
  if (status != nullptr) {
    uint64_t& max_number = refusal_check_.max_configuration_number;
    max_number = std::max(max_number, status->configuration_number);
    if (status->configuration_number > context_.get_configuration()->number) refresh_configurations(replica);
  }
  if ((refusal_check_.finished_replicas |= to_replica_set(replica)) != refusal_check_.voters) return;
  const RefusalCheck check = std::exchange(refusal_check_, {});
  for (const auto& [number, callback] : check.callbacks)
    callback(contains_majority(check.answering_replicas, check.voters) &&
             check.max_configuration_number <= number);
}

void Connections::close_connections() {
  is_closed_ = true;
  if (is_polling_) context_.get_tracker().cancel_suspension();
  for (const auto& [replica, endpoint] : endpoints_)
    endpoint.connection->close_connection(create_closed_error().what());
  for (const auto& [call_id, stream] : borrowing_calls_)
    stream->cancel_stream({http2::StatusCode::unavailable, create_closed_error().what()});
  executor_.expire_timers();
}

Error Connections::create_closed_error() { return {ErrorCode::unavailable, "the client was closed"}; }

}  // namespace lemark
