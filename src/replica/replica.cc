#include "replica/replica.h"

#include "replica/components.h"
#include "replica/health.h"

namespace lemark {
namespace {

// Passes `message` to the component that has a handler for its type.
template <typename Message, typename Component, typename... Others>
void dispatch_message(const Cause& cause, const Message& message, Component& component, Others&... others) {
  if constexpr (requires { component.handle_message(cause, message); }) {
    component.handle_message(cause, message);
  } else {
    dispatch_message(cause, message, others...);
  }
}

template <size_t Tag, typename Component, typename... Others>
void dispatch_message(const Cause& /*cause*/, const RetiredMessage<Tag>& /*message*/,
                      Component& /*component*/, Others&... /*others*/) {
  throw_error(ErrorCode::invalid_argument, "message type {} is no longer in use", Tag);
}

std::string get_role_name(const Consensus& consensus) {
  if (consensus.is_recovering()) return "recovering";
  if (consensus.is_leader()) return "leader";
  if (!consensus.is_voter(consensus.get_self())) return "learner";
  return consensus.get_role() == Role::candidate ? "candidate" : "follower";
}

}  // namespace

Replica::Replica(ReplicaOptions options, Environment& environment)
    : components_(std::make_unique<ReplicaComponents>(std::move(options), environment)) {}

void Replica::load_ledger() {
  components_->consensus.load_configuration(components_->runtime.options.genesis.get_voters());
  components_->recovery.load_latest_recovery();
  components_->snapshotter.restore_snapshot(*get_configurations());
  components_->log_replay.start_replay();
  components_->configuration_exchange.make_progress();
  components_->election.postpone_election();
  components_->runtime.start_ticks();
}

Replica::~Replica() = default;

void Replica::handle_message(ReplicaId sender, const SharedBytes& message) {
  ReplicaComponents& components = *components_;
  components.messenger.receive_message(sender, message, [&](const Cause& cause, const PeerMessage& decoded) {
    components.input_monitor.record_message(sender, select_channel(decoded), message.size());
    std::visit(
        [&](const auto& body) {
          dispatch_message(
              cause, body, components.leader_monitor, components.link_monitor, components.backlog_monitor,
              components.storage_monitor, components.slow_leader_monitor, components.bandwidth_monitor,
              components.speed_monitor, components.placement, components.survey, components.fork_monitor,
              components.certifier, components.election, components.heartbeat_handler,
              components.clock_readings, components.branch_resolver, components.read_barrier,
              components.frame_sender, components.frame_receiver, components.block_router,
              components.frame_assembler, components.nonce_forwarder, components.group_inbox,
              components.configuration_exchange, components.snapshotter, components.snapshot_sender,
              components.snapshot_fetcher, components.key_importer, components.history_exchange,
              components.catalog_adopter, components.catalog_certifier, components.leader_stream,
              components.forwarding_inbox, components.proposal_forwarder);
        },
        decoded);
  });
  components.runtime.make_progress();
}

bool Replica::accepts_batches(bool may_forward) const {
  return components_->admission.accepts_submissions(may_forward);
}

void Replica::submit_batches(std::span<Submission> submissions) {
  components_->admission.prefetch_submissions(submissions);
  for (Submission& submission : submissions) {
    components_->admission.submit_batch(std::move(submission));
  }
  components_->runtime.make_progress();
}

void Replica::check_references(std::string member, ReferenceQuery query, Callback<ReferenceAnswer> callback) {
  components_->admission.check_references(std::move(member), std::move(query), std::move(callback));
  components_->runtime.make_progress();
}

bool Replica::is_throttled(ReplicaId peer) const { return components_->peer_throttle.is_throttled(peer); }

void Replica::handle_disconnect(ReplicaId peer) {
  components_->leader_monitor.handle_disconnect(peer);
  components_->link_monitor.handle_disconnect(peer);
  components_->frame_receiver.handle_disconnect(peer);
  components_->runtime.make_progress();
}

void Replica::handle_refused_key(const PublicKey& public_key) {
  components_->removal_notifier.handle_refused_key(public_key);
}

void Replica::handle_peer_configuration(ReplicaId peer, uint64_t number) {
  components_->configuration_exchange.send_links(peer, number + 1);
}

void Replica::handle_unauthenticated_message(const SharedBytes& message) {
  components_->configuration_exchange.handle_unauthenticated_message(message);
  components_->runtime.make_progress();
}

bool Replica::has_write_backlog() const { return components_->has_write_backlog(); }

Duration Replica::get_sync_allowance() const {
  return components_->runtime.status.storage.get_sync_allowance();
}

FormatVersion Replica::get_format_version() const { return components_->frame_log.get_format_version(); }

void Replica::read_balance(BalanceQuery query, Callback<BalanceAnswer> callback) {
  callback = components_->answer_gate.guard_callback(query, std::move(callback));
  components_->queries.read_balance(std::move(query), std::move(callback));
  components_->runtime.make_progress();
}

void Replica::read_status(StatusQuery query, Callback<StatusAnswer> callback) {
  query.any_spelling |= get_format_version() >= format_version_4;
  components_->open_payment_reads.read_status(std::move(query), std::move(callback));
  components_->runtime.make_progress();
}

void Replica::read_feed(WatchQuery query, Callback<WatchAnswer> callback) {
  callback = components_->answer_gate.guard_callback(query, std::move(callback));
  components_->member_reads.read_feed(std::move(query), std::move(callback));
  components_->runtime.make_progress();
}

void Replica::add_feed_subscriber(SharedFeedSubscriber subscriber) {
  components_->feed_publisher.add_subscriber(std::move(subscriber));
}

void Replica::read_signed_transfer(SignedTransferQuery query, Callback<SignedTransferAnswer> callback) {
  callback = components_->answer_gate.guard_callback(query, std::move(callback));
  components_->member_reads.read_signed_transfer(query, std::move(callback));
  components_->runtime.make_progress();
}

void Replica::find_payments(PaymentQuery query, Callback<PaymentAnswer> callback) {
  if (get_format_version() < format_version_4)
    return callback(
        Error(ErrorCode::unavailable, "FindPayments needs format version 4, which is not active yet"));
  callback = components_->answer_gate.guard_callback(query, std::move(callback));
  components_->member_reads.find_payments(std::move(query), std::move(callback));
  components_->runtime.make_progress();
}

size_t Replica::count_open_payments(std::string_view member) const {
  return components_->ledger.count_open_payments(member);
}

void Replica::list_open_payments(OpenPaymentsQuery query, Callback<OpenPaymentsAnswer> callback) {
  components_->open_payment_reads.list_payments(std::move(query), std::move(callback));
  components_->runtime.make_progress();
}

void Replica::submit_proposal(const SignedProposal& signed_proposal, const Callback<std::string>& callback) {
  components_->proposal_forwarder.submit_proposal(signed_proposal,
                                                  components_->answer_gate.guard_callback(callback));
  components_->runtime.make_progress();
}

std::shared_ptr<const ConfigurationHistory> Replica::get_configurations() const {
  return components_->configurations.get_configurations();
}

const std::vector<PublicKey>& Replica::get_recorded_frozen_keys() const {
  return components_->ledger.get_committed_configuration_state()->frozen_keys;
}

void Replica::read_consistency(const ConsistencyQuery& query, Callback<ConsistencyAnswer> callback) {
  callback = components_->answer_gate.guard_callback(query, std::move(callback));
  components_->receipt_lookup.read_consistency(query, std::move(callback));
  components_->runtime.make_progress();
}

ForkReport Replica::exchange_fork_report(const std::string& party, const ForkReport& report) {
  if (report.certificate) components_->fork_monitor.report_certificate(party, *report.certificate);
  if (report.proof) components_->fork_monitor.report_proof(party, *report.proof);
  return {.proof = components_->fork_monitor.get_proof()};
}

void Replica::wait_for_barrier(LogIndex min_commit_index,
                               std::function<void(const std::optional<Error>&)> callback) {
  components_->read_barrier.wait_for_barrier(min_commit_index, std::move(callback));
  components_->runtime.make_progress();
}

void Replica::report_misencoded_answer() { components_->answer_gate.record_misencoded_answer(); }

void Replica::hand_over_leadership(ReplicaId target, Callback<ReplicaId> callback) {
  components_->placement.hand_over_leadership(target, std::move(callback));
  components_->runtime.make_progress();
}

void Replica::set_draining(bool is_draining) { components_->link_monitor.set_draining(is_draining); }

void Replica::vouch_for_signer(Callback<bool> callback) {
  components_->signer.vouch_for_state(std::move(callback));
  components_->runtime.make_progress();
}

std::string Replica::get_write_problem() const { return describe_write_problem(*components_); }

bool Replica::can_cosign() const { return can_cosign_transfers(*components_); }

std::optional<std::string> Replica::get_refill_request_id() const {
  return components_->history_indexer.get_refill_request_id();
}

ReplicaStatus Replica::get_status() const {
  const Consensus& consensus = components_->consensus;
  HistoryStatus history = components_->history_indexer.get_status();
  history.certified_index = components_->catalog_adopter.get_version().last_index;
  const std::string health_detail = describe_health_problem(*components_);
  const KeyImportProgress& key_import = components_->ledger.get_committed_key_import();
  return {.id = consensus.get_self(),
          .role = get_role_name(consensus),
          .term = consensus.get_term(),
          .leader = components_->leader_monitor.get_leader(),
          .last_index = consensus.get_last_id().index,
          .last_checkpoint_index = consensus.get_last_checkpoint().id.index,
          .durable_index = consensus.get_durable_id().index,
          .commit_index = consensus.get_commit_id().index,
          .configuration_number = components_->configurations.get_latest()->number,
          .format_version = get_format_version(),
          .is_upgraded = key_import.is_upgraded(),
          .unimported_entry_count = key_import.target_index - key_import.imported_index,
          .trace_event_count = consensus.get_stamp().sequence,
          .ledger_time = components_->ledger.get_time(),
          .is_healthy = health_detail.empty(),
          .health_detail = health_detail.empty() ? describe_health_warning(*components_) : health_detail,
          .history = history,
          .open_payment_count = components_->ledger.get_scheduler_status().open_payment_count};
}

}  // namespace lemark
