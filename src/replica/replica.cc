#include "replica/replica.h"

#include "replica/components.h"
#include "replica/disaster_recovery.h"
#include "replica/log_replay.h"
#include "replica/message_interceptor.h"

namespace lemark {
namespace {

constexpr int ticks_per_heartbeat = 4;
// In multiples of max_uncommitted_entry_count.
constexpr uint64_t max_healthy_lag_factor = 8;

// Passes `message` to the component that has a handler for its type.
template <typename Message, typename Component, typename... Others>
void dispatch_message(const Cause& cause, const Message& message, Component& component, Others&... others) {
  if constexpr (requires { component.handle_message(cause, message); }) {
    component.handle_message(cause, message);
  } else {
    dispatch_message(cause, message, others...);
  }
}

LogIndex get_known_index(const ReplicaContext& context) {
  return std::max(context.consensus.get_last_id().index, context.certifier->get_highest_certified_id().index);
}

void schedule_tick(ReplicaContext& context) {
  context.schedule_callback(context.options.heartbeat_interval / ticks_per_heartbeat, [&context] {
    context.clock.record_tick(context.environment.get_monotonic_time());
    context.ledger_clock.observe_times(context.ledger.get_time(), context.environment.get_wall_time(),
                                       context.get_time());
    context.commit_lag.record_sample(get_known_index(context), context.consensus.get_commit_id().index,
                                     context.get_time());
    context.leader_monitor->handle_tick();
    context.configuration_keeper->handle_tick();
    context.election->handle_tick();
    context.branch_resolver->handle_tick();
    context.leadership->handle_tick();
    context.frame_receiver->handle_tick();
    context.frame_sender->handle_tick();
    context.log_writer->handle_tick();
    context.certifier->handle_tick();
    context.signer->handle_tick();
    context.read_barrier->handle_tick();
    context.batch_forwarder->handle_tick();
    context.snapshot_keeper->handle_tick();
    context.snapshot_sender->handle_tick();
    context.snapshot_fetcher->handle_tick();
    context.history->handle_tick();
    context.history_queries->handle_tick();
    context.member_reads->handle_tick();
    context.history_exchange->handle_tick();
    context.history_backfill->handle_tick();
    schedule_tick(context);
  });
}

std::string get_role_name(const Consensus& consensus) {
  if (consensus.is_recovering()) return "recovering";
  if (consensus.is_leader()) return "leader";
  if (!consensus.is_voter(consensus.get_self())) return "learner";
  return consensus.get_role() == Role::candidate ? "candidate" : "follower";
}

// Returns "" for a healthy replica.
std::string describe_health_problem(const ReplicaContext& context) {
  const Consensus& consensus = context.consensus;
  if (const LogIndex index = context.snapshot_fetcher->get_target_index(); index != 0) {
    return fmt::format("fetching the snapshot at index {}", index);
  }
  if (!context.configuration_keeper->has_replica(context.get_self()))
    return "governors have removed this replica";
  if (consensus.is_signer_lost()) {
    return "the signer state is lost; waiting for the other replicas to certify this replica's nonce";
  }
  if (consensus.get_durable_id().index < consensus.get_resume_index()) {
    return fmt::format(
        "the log ends before index {}, from which the disaster recovery resumes; waiting for a peer that has "
        "it",
        consensus.get_resume_index());
  }
  if (consensus.is_recovering()) {
    return fmt::format(
        "the log ends at {}, before the co-signed checkpoint {}; waiting for a peer that has it",
        format_transaction_id(consensus.get_durable_id()),
        format_transaction_id(consensus.get_signer_state().mark));
  }
  if (context.leader_monitor->get_leader() == no_replica) return "no leader is known";
  if (!consensus.can_answer() || consensus.get_commit_id().term < consensus.get_term()) {
    return fmt::format("no checkpoint of term {} has committed here yet", consensus.get_term());
  }
  // A replica that has just started has not known of its lag for long, but needs long to catch up.
  const uint64_t lag_entry_count = get_known_index(context) - consensus.get_commit_id().index;
  if (context.commit_lag.get_duration(context.get_time()) > context.options.read_timeout ||
      lag_entry_count / max_healthy_lag_factor > context.options.max_uncommitted_entry_count) {
    return fmt::format("the commit index is {} entries behind", lag_entry_count);
  }
  const Timestamp wall_time = context.environment.get_wall_time();
  if (context.ledger.get_retention_horizon() > wall_time) {
    return fmt::format("ledger time is {} s ahead of this replica's clock, by which new transfers expire",
                       Duration(context.ledger.get_time() - wall_time) / std::chrono::seconds(1));
  }
  if (context.snapshot_keeper->is_repairing()) return "repairing the duplicate window from a peer";
  if (!context.snapshot_keeper->get_replay_check().is_finished()) return "loading the duplicate window";
  if (!context.log_writer->has_space_for_writes()) return "the data directory's disk is nearly full";
  return context.history->describe_health_problem();
}

}  // namespace

Replica::Replica(ReplicaOptions options, Environment& environment)
    : context_(std::make_unique<ReplicaContext>(std::move(options), environment)) {
  context_->consensus.load_configuration(context_->options.genesis.get_voters());
  load_latest_recovery(*context_);
  context_->snapshot_keeper->restore_snapshot();
  replay_log(*context_);
  context_->configuration_keeper->make_progress();
  context_->election->postpone_election();
  schedule_tick(*context_);
}

Replica::~Replica() = default;

void Replica::handle_message(ReplicaId sender, const SharedBytes& message) {
  ReplicaContext& context = *context_;
  if (sender >= max_replica_count || sender == context.get_self() || is_throttled(sender)) return;
  Cause cause{.sender = sender};
  std::string_view message_name = "message";
  try {
    const Envelope envelope = decode_envelope(message);
    context.peer_throttle->charge_message(sender, envelope.message, message.size());
    cause.stamp = envelope.stamp;
    context.consensus.observe_stamp(envelope.stamp);
    if (!context.configuration_keeper->has_replica(sender))
      return context.environment.increment_counter("message_from_removed_replica");
    const auto& interceptor = context.options.interceptor;
    if (interceptor && interceptor->intercept_message(context, sender, false, envelope.message)) return;
    std::visit(
        [&](const auto& body) {
          message_name = body.name;
          dispatch_message(cause, body, *context.leader_monitor, *context.leadership, *context.election,
                           *context.frame_sender, *context.frame_receiver, *context.certifier,
                           *context.read_barrier, *context.configuration_keeper, *context.proposer,
                           *context.snapshot_keeper, *context.snapshot_sender, *context.snapshot_fetcher,
                           *context.history_exchange, *context.forwarding_inbox, *context.branch_resolver);
        },
        envelope.message);
  } catch (const Error& error) {
    context.reject_message(cause, message_name, error);
  }
  context.make_progress();
}

bool Replica::is_throttled(ReplicaId peer) const { return context_->peer_throttle->is_throttled(peer); }

void Replica::handle_disconnect(ReplicaId peer) {
  context_->leader_monitor->handle_disconnect(peer);
  context_->frame_receiver->handle_disconnect(peer);
  context_->make_progress();
}

bool Replica::accepts_batches() const { return context_->proposer->accepts_batches(); }

FormatVersion Replica::get_format_version() const { return context_->log->get_format_version(); }

void Replica::submit_batch(SharedBatch batch, SubmitCallback callback, bool may_forward,
                           std::optional<LogIndex> lookup_index) {
  const auto& interceptor = context_->options.interceptor;
  if (interceptor && interceptor->intercept_batch(*context_, callback)) return;
  Submission submission{std::move(batch), std::move(callback), no_replica, lookup_index};
  if (may_forward && !accepts_batches()) {
    context_->batch_forwarder->forward_batch(std::move(submission));
  } else {
    context_->proposer->submit_batch(std::move(submission));
  }
  context_->make_progress();
}

void Replica::read_balance(BalanceQuery query, Callback<BalanceAnswer> callback) {
  context_->queries->read_balance(std::move(query), std::move(callback));
  context_->make_progress();
}

void Replica::read_status(StatusQuery query, Callback<StatusAnswer> callback) {
  context_->queries->read_status(std::move(query), std::move(callback));
  context_->make_progress();
}

void Replica::read_feed(WatchQuery query, Callback<WatchAnswer> callback) {
  context_->member_reads->read_feed(std::move(query), std::move(callback));
  context_->make_progress();
}

void Replica::read_signed_transfer(SignedTransferQuery query, Callback<SignedTransferAnswer> callback) {
  context_->member_reads->read_signed_transfer(query, std::move(callback));
  context_->make_progress();
}

void Replica::submit_proposal(const SignedProposal& signed_proposal, Callback<std::string> callback) {
  context_->governance->submit_proposal(signed_proposal, std::move(callback));
  context_->make_progress();
}

std::shared_ptr<const ConfigurationHistory> Replica::get_history() const {
  return context_->configuration_keeper->get_history();
}

void Replica::read_consistency(const ConsistencyQuery& query, Callback<ConsistencyAnswer> callback) {
  context_->receipt_lookup->read_consistency(query, std::move(callback));
  context_->make_progress();
}

void Replica::transfer_leadership(ReplicaId target, Callback<ReplicaId> callback) {
  context_->leadership->transfer_leadership(target, std::move(callback));
  context_->make_progress();
}

ReplicaStatus Replica::get_status() const {
  const Consensus& consensus = context_->consensus;
  const std::string health_detail = describe_health_problem(*context_);
  return {.id = consensus.get_self(),
          .role = get_role_name(consensus),
          .term = consensus.get_term(),
          .leader = context_->leader_monitor->get_leader(),
          .last_index = consensus.get_last_id().index,
          .last_checkpoint_index = consensus.get_last_checkpoint().id.index,
          .durable_index = consensus.get_durable_id().index,
          .commit_index = consensus.get_commit_id().index,
          .configuration_number = context_->get_configuration()->number,
          .format_version = get_format_version(),
          .trace_event_count = consensus.get_stamp().sequence,
          .ledger_time = context_->ledger.get_time(),
          .is_healthy = health_detail.empty(),
          .health_detail = health_detail,
          .history = context_->history->get_status()};
}

}  // namespace lemark
