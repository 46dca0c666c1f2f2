#include "client/connections.h"

#include "client/replica_tracker.h"
#include "rpc/credentials.h"

namespace lemark {
namespace {

constexpr Duration history_refresh_interval = std::chrono::milliseconds(100);
constexpr Duration poll_timeout = std::chrono::seconds(1);
constexpr Duration connection_check_timeout = std::chrono::seconds(3);

}  // namespace

Connections::Connections(ClientContext& context, std::string name, const SigningKey& key,
                         ClientOptions options)
    : context_(context),
      name_(std::move(name)),
      key_(key),
      options_(std::move(options)),
      executor_(context.assign_event_loop()) {
  validate_party_name("name", name_);
}

std::shared_ptr<grpc::Channel> Connections::get_channel(ReplicaId replica) {
  return get_endpoint(replica).channel;
}

std::shared_ptr<Connections::Stub> Connections::get_stub(ReplicaId replica) {
  return get_endpoint(replica).stub;
}

void Connections::connect_next_voter() {
  const auto configuration = context_.get_configuration();
  const ReplicaRecord& replica =
      configuration->replicas[connection_check_count_++ % configuration->replicas.size()];
  if (replica.is_voter) get_channel(replica.id)->GetState(/*try_to_connect=*/true);
}

void Connections::reset_channel(ReplicaId replica) {
  const std::lock_guard lock(mutex_);
  endpoints_.erase(replica);
}

Connections::Endpoint Connections::get_endpoint(ReplicaId replica) {
  const std::lock_guard lock(mutex_);
  const auto configuration = context_.get_configuration();
  const ReplicaRecord* record = configuration->find_replica(replica);
  const auto found = endpoints_.find(replica);
  if (found != endpoints_.end() && (record == nullptr || record->public_key == found->second.replica_key))
    return found->second;
  if (record == nullptr) {
    throw_error(ErrorCode::invalid_argument, "configuration {} has no replica {}", configuration->number,
                format_replica_name(replica));
  }
  const auto channel = create_replica_channel(*record, key_);
  return endpoints_[replica] = {channel, v1::Ledger::NewStub(channel), record->public_key};
}

void Connections::request_replica_status(ReplicaId replica, TimePoint deadline,
                                         Callback<ReplicaStatus> callback) {
  start_call<ReplicaStatus>(replica, &Stub::AsyncGetReplicaStatus, v1::GetReplicaStatusRequest(), deadline,
                            std::move(callback));
}

void Connections::poll_replicas(TimePoint now) {
  for (const ReplicaId replica : context_.get_tracker().start_polls(now)) {
    request_replica_status(replica, now + poll_timeout, [this, replica](const Result<ReplicaStatus>& result) {
      const auto* status = std::get_if<ReplicaStatus>(&result);
      context_.get_tracker().finish_poll(replica, status, Clock::now());
      if (status != nullptr && status->configuration_number > context_.get_configuration()->number)
        refresh_history(replica);
    });
  }
}

void Connections::refresh_history(ReplicaId replica) {
  const TimePoint now = Clock::now();
  if (replica >= max_replica_count || now < next_refresh_times_[replica]) return;
  next_refresh_times_[replica] = TimePoint::max();
  v1::GetHistoryRequest request;
  request.set_first_number(context_.get_configuration()->number + 1);
  auto adopt_page = [this, replica,
                     first_number = request.first_number()](const Result<HistoryPage>& result) {
    next_refresh_times_[replica] = Clock::now() + history_refresh_interval;
    const auto* page = std::get_if<HistoryPage>(&result);
    if (page == nullptr || page->links.empty()) return;
    try {
      context_.extend_history(first_number, *page);
      next_refresh_times_[replica] = {};
    } catch (const Error&) {
      context_.get_tracker().record_failure(replica, Clock::now());
    }
  };
  start_call<HistoryPage>(replica, &Stub::AsyncGetHistory, request, now + poll_timeout,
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
    if (status->configuration_number > context_.get_configuration()->number) refresh_history(replica);
  }
  if ((refusal_check_.finished_replicas |= to_replica_set(replica)) != refusal_check_.voters) return;
  const RefusalCheck check = std::exchange(refusal_check_, {});
  for (const auto& [number, callback] : check.callbacks)
    callback(contains_majority(check.answering_replicas, check.voters) &&
             check.max_configuration_number <= number);
}

void Connections::check_connections() {
  if (Clock::now() < next_connection_check_time_) return;
  const TimePoint deadline = next_connection_check_time_ = Clock::now() + connection_check_timeout;
  const ReplicaSet voters = context_.get_tracker().get_voters();
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (!contains_replica(voters, replica)) continue;
    request_replica_status(replica, deadline, [this, replica](const Result<ReplicaStatus>& result) {
      const auto* error = std::get_if<Error>(&result);
      if (error == nullptr || error->get_code() != ErrorCode::unavailable) return;
      const std::lock_guard lock(mutex_);
      // A handshake in progress is left alone, or a backlog of them would never end.
      const auto found = endpoints_.find(replica);
      if (found != endpoints_.end() &&
          found->second.channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_READY)
        endpoints_.erase(found);
    });
  }
}

void Connections::close_connections() {
  is_closed_ = true;
  for (grpc::ClientContext* call : active_calls_) call->TryCancel();
}

Error Connections::create_closed_error() { return {ErrorCode::unavailable, "the client was closed"}; }

bool is_retryable(const Error& error) {
  const ErrorCode code = error.get_code();
  return code == ErrorCode::not_leader || code == ErrorCode::unavailable || code == ErrorCode::overloaded;
}

Error create_timeout_error(Duration timeout, std::string_view last_failure) {
  return {ErrorCode::unavailable, fmt::format("timed out after {:g} s; last failure: {}",
                                              std::chrono::duration<double>(timeout).count(), last_failure)};
}

Error attribute_error(ReplicaId replica, const Error& error) {
  return {error.get_code(), fmt::format("{}: {}", format_replica_name(replica), error.what())};
}

Error create_bad_answer_error(ReplicaId replica, const Error& cause) {
  return {ErrorCode::unavailable,
          fmt::format("{} sent an invalid answer: {}", format_replica_name(replica), cause.what())};
}

}  // namespace lemark
