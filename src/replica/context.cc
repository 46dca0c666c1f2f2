#include "replica/context.h"

#include <spdlog/spdlog.h>

#include "common/local_failure.h"
#include "replica/components.h"
#include "replica/message_interceptor.h"

namespace lemark {
namespace {

Checkpoint get_genesis_checkpoint(const Ledger& ledger) {
  return {.root = compute_root(ledger.get_tree().get_node_reader(), 1)};
}

}  // namespace

// Messages that concern the position in a frame stream travel in order with its frames.
Channel select_channel(const PeerMessage& message) {
  if (std::holds_alternative<SnapshotChunk>(message)) return Channel::bulk;
  if (std::holds_alternative<HistoryReply>(message)) return Channel::bulk;
  if (std::holds_alternative<ForwardedBatch>(message) || std::holds_alternative<ConditionalBatch>(message))
    return Channel::bulk;
  const bool is_stream_message = std::holds_alternative<FrameDelivery>(message) ||
                                 std::holds_alternative<Divergence>(message) ||
                                 std::holds_alternative<SubscriptionEnd>(message);
  return is_stream_message ? Channel::frames : Channel::control;
}

ReplicaContext::ReplicaContext(ReplicaOptions replica_options, Environment& replica_environment)
    : options(std::move(replica_options)),
      environment(replica_environment),
      clock(environment.get_monotonic_time(), options.heartbeat_interval),
      ledger(options.genesis, environment.draw_random_number()),
      consensus(options.id, get_genesis_checkpoint(ledger), environment.draw_random_number(),
                environment.get_trace_sink()),
      configuration_keeper(std::make_unique<ConfigurationKeeper>(*this)),
      signer(std::make_unique<SignerKeeper>(*this)),
      log_writer(std::make_unique<LogWriter>(*this)),
      log(std::make_unique<ReplicatedLog>(*this)),
      snapshot_keeper(std::make_unique<SnapshotKeeper>(*this)),
      snapshot_sender(std::make_unique<SnapshotSender>(*this)),
      snapshot_fetcher(std::make_unique<SnapshotFetcher>(*this)),
      certifier(std::make_unique<Certifier>(*this)),
      leader_monitor(std::make_unique<LeaderMonitor>(*this)),
      election(std::make_unique<Election>(*this)),
      branch_resolver(std::make_unique<BranchResolver>(*this)),
      leadership(std::make_unique<Leadership>(*this)),
      governance(std::make_unique<Governance>(*this)),
      proposer(std::make_unique<Proposer>(*this)),
      frame_sender(std::make_unique<FrameSender>(*this)),
      frame_receiver(std::make_unique<FrameReceiver>(*this)),
      read_barrier(std::make_unique<ReadBarrier>(*this)),
      history(std::make_unique<HistoryKeeper>(*this)),
      history_queries(std::make_unique<HistoryQueries>(*this)),
      history_exchange(std::make_unique<HistoryExchange>(*this)),
      history_backfill(std::make_unique<HistoryBackfill>(*this)),
      receipt_lookup(std::make_unique<ReceiptLookup>(*this)),
      queries(std::make_unique<Queries>(*this)),
      member_reads(std::make_unique<MemberReads>(*this)),
      submissions(std::make_unique<Submissions>(*this)),
      batch_forwarder(std::make_unique<BatchForwarder>(*this)),
      forwarding_inbox(std::make_unique<ForwardingInbox>(*this)),
      peer_throttle(std::make_unique<PeerThrottle>(*this)) {}

ReplicaContext::~ReplicaContext() = default;

// Each component comes after those whose changes it reacts to.
void ReplicaContext::make_progress() const {
  branch_resolver->make_progress();
  election->make_progress();
  frame_receiver->make_progress();
  snapshot_keeper->make_progress();
  governance->make_progress();
  configuration_keeper->make_progress();
  proposer->make_progress();
  frame_sender->make_progress();
  log_writer->make_progress();
  certifier->make_progress();
  signer->make_progress();
  forwarding_inbox->make_progress();
  batch_forwarder->make_progress();
  submissions->make_progress();
  read_barrier->make_progress();
  history_queries->make_progress();
  leadership->make_progress();
}

Completion ReplicaContext::append_progress(Completion completion) const {
  return [this, completion = std::move(completion)] {
    if (completion) completion();
    make_progress();
  };
}

void ReplicaContext::submit_job(Lane lane, Job job) {
  environment.submit_job(lane, [this, job = std::move(job)] { return append_progress(job()); });
}

void ReplicaContext::schedule_callback(Duration delay, Completion callback) {
  environment.schedule_callback(delay, append_progress(std::move(callback)));
}

void ReplicaContext::send_message(ReplicaId peer, PeerMessage message) {
  if (options.interceptor && options.interceptor->intercept_message(*this, peer, true, message)) return;
  const Channel channel = select_channel(message);
  EncodedEnvelope encoded = encode_envelope({consensus.get_stamp(), std::move(message)});
  environment.send_message(peer, channel, std::move(encoded.head), std::move(encoded.tail));
}

void ReplicaContext::broadcast_message(const PeerMessage& message) {
  for (const ReplicaRecord& replica : get_configuration()->replicas) {
    if (replica.id != get_self()) send_message(replica.id, message);
  }
}

void ReplicaContext::reject_message(const Cause& cause, std::string_view message_name, const Error& error) {
  // No message can cause this code, so the sender is not at fault.
  if (error.get_code() == ErrorCode::io_failure) throw LocalFailure(error);
  if (cause.sender != no_replica) peer_throttle->charge_rejection(cause.sender);
  // The message names a configuration that this replica lacks, which is no fault of the sender.
  if (error.get_code() == ErrorCode::not_found && cause.sender != no_replica)
    return configuration_keeper->request_history(cause.sender);
  consensus.reject_message(cause);
  const std::string_view reason = error.get_code() == ErrorCode::bad_signature       ? "bad_signature"
                                  : error.get_code() == ErrorCode::permission_denied ? "wrong_sender"
                                                                                     : "invalid";
  environment.increment_counter(fmt::format("rejected_{}_{}", message_name, reason));
  if (get_time() < next_rejection_log_time_) return;
  next_rejection_log_time_ = get_time() + std::chrono::milliseconds(100);
  spdlog::warn("rejected {} from {}: {}", message_name, format_replica_name(cause.sender), error.what());
}

std::shared_ptr<const Configuration> ReplicaContext::get_configuration() const {
  return configuration_keeper->get_latest();
}

bool ReplicaContext::should_repeat_lookups(std::span<const BatchLookup> lookups) const {
  return !are_lookups_current(lookups) && !snapshot_keeper->is_repairing();
}

Duration ReplicaContext::draw_stagger_delay(Duration interval) const {
  constexpr Duration max_delay = std::chrono::seconds(2);
  return draw_duration(std::min(interval / 2, max_delay));
}

Duration ReplicaContext::draw_duration(Duration limit) const {
  return Duration(environment.draw_random_number() % (limit.count() + 1));
}

}  // namespace lemark
