#include "adversary/attack_run.h"

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster_operations.h"
#include "simulation/messages.h"

namespace lemark::adversary {
namespace {

using namespace simulation;  // NOLINT(google-build-using-namespace)

// r1 is the first replica of its site, and so its relay. r4 shares that site, and r0 and r3 are in another.
constexpr ReplicaId bad_id = 1;
constexpr ReplicaId neighbor_id = 4;
constexpr ReplicaSet all_replicas = 0b1111111;
constexpr ReplicaSet correct_replicas = all_replicas & ~to_replica_set(bad_id);
constexpr Duration refusal_timeout = 30s;

ClusterOptions make_attack_options(uint64_t seed, bool shares_blocks,
                                   std::shared_ptr<BadReplica> bad_replica) {
  ClusterOptions options = make_cluster_options(7);
  options.seed = seed;
  options.is_verbose = std::getenv("LEMARK_VERBOSE") != nullptr;
  install_bad_replica(std::move(bad_replica));
  options.replica.snapshots = {.interval_entry_count = 600, .catch_up_entry_count = 20};
  options.replica.history.segment_entry_count = 64;
  options.replica.max_uncommitted_bytes = 256 << 10;
  if (shares_blocks) options.replica.min_sharing_bytes_per_second = 0;
  return options;
}

}  // namespace

AttackRun::AttackRun(uint64_t seed, bool shares_blocks)
    : bad_replica_(std::make_shared<BadReplica>(bad_id, seed)),
      cluster_(make_attack_options(seed, shares_blocks, bad_replica_)) {
  spdlog::set_level(spdlog::level::warn);
  spdlog::default_logger()->sinks() = {std::make_shared<spdlog::sinks::ostream_sink_st>(log_)};
  cluster_.get_trace_monitor().excuse_replica(bad_id);
  cluster_.set_event_observer(std::bind_front(&AttackRun::reject_forged_commit, this));
  wait_until_converged(cluster_, all_replicas);
  hand_leadership_to(0);
  for (size_t member_index = 0; member_index < 2; ++member_index) {
    clients_.emplace_back(cluster_, member_index, WorkloadOptions{.max_request_interval = 150ms});
  }
  cluster_.get_context().run_for(300ms);
}

AttackRun::~AttackRun() { spdlog::default_logger()->sinks().clear(); }

void AttackRun::reject_forged_commit(ReplicaId replica, const TraceEvent& event) {
  if (event.step != Step::advance_commit) return;
  const auto& certificates = bad_replica_->get_state().forged_certificates;
  const auto forged = certificates.find({Term(event.arguments[0]), event.arguments[1]});
  if (forged != certificates.end() && to_trace_root(forged->second.checkpoint.root) == event.arguments[2]) {
    cluster_.get_context().report_failure("P5: r{} commits the forged checkpoint {}", replica,
                                          format_transaction_id(forged->first));
  }
}

void AttackRun::hand_leadership_to(ReplicaId target) {
  const ReplicaId leader = cluster_.find_leader();
  if (leader == no_replica) return;
  cluster_.get_host(leader).post_call(
      [target](Replica& replica) { replica.hand_over_leadership(target, [](const auto&) {}); });
}

bool AttackRun::is_relay() {
  const std::vector<Packet>& packets = cluster_.get_network().get_sent_packets();
  const auto packet = std::find_if(packets.rbegin(), packets.rend(), [](const Packet& candidate) {
    return candidate.receiver == neighbor_id && candidate.sender != bad_id &&
           is_message<Heartbeat>(candidate);
  });
  return packet != packets.rend() &&
         std::get<Heartbeat>(decode_envelope(packet->bytes).message).relay == bad_id;
}

void AttackRun::assign_role(AttackRole role) {
  const ReplicaId leader = cluster_.find_leader();
  if (role == AttackRole::leader) return hand_leadership_to(bad_id);
  // A term's relay is the first replica of its site to reach that term, so it can take several terms.
  const bool needs_new_term = role == AttackRole::follower || (role == AttackRole::relay && !is_relay());
  if (needs_new_term) return hand_leadership_to(leader == 0 ? 3 : 0);
  hand_leadership_to(0);
  SimulatedHost& neighbor = cluster_.get_host(neighbor_id);
  if (role != AttackRole::source || !neighbor.get_status().is_healthy ||
      cluster_.get_context().get_counter("snapshot_certified") == 0) {
    return;
  }
  neighbor.crash_process(CrashKind::kill);
  neighbor.restore_data_directory({});
  neighbor.start_process();
}

void AttackRun::provoke_refusal(const Attack& attack, AttackRole role, const ExpectedRefusal& refusal) {
  SimulationContext& context = cluster_.get_context();
  const uint64_t initial_count = context.get_counter(refusal.counter);
  const auto is_refused = [&] {
    return context.get_counter(fmt::format("attempted_{}", attack.name)) > 0 &&
           context.get_counter(refusal.counter) > initial_count &&
           log_.str().find(refusal.log_text) != std::string::npos;
  };
  bad_replica_->set_attacks({attack});
  if (refusal.controls_cosignatures) {
    cluster_.get_network().set_filter([this, last_leader = no_replica](const Packet& packet) mutable {
      if (const ReplicaId leader = cluster_.find_leader(); leader != no_replica) last_leader = leader;
      const bool is_hidden =
          packet.receiver != bad_id && is_message<CoSignature>(packet) && last_leader == bad_id;
      return is_hidden ? FilterAction::drop : FilterAction::deliver;
    });
  }
  for (const Duration deadline = context.get_time() + refusal_timeout; !is_refused(); context.run_for(1s)) {
    require_condition(context.get_time() < deadline,
                      "no refusal: after {} attempts, {} is {} and the log is\n{}",
                      context.get_counter(fmt::format("attempted_{}", attack.name)), refusal.counter,
                      context.get_counter(refusal.counter), log_.str().substr(0, 2000));
    assign_role(role);
  }
}

void AttackRun::run_random_roles(const Attack& attack, Duration duration) {
  SimulationContext& context = cluster_.get_context();
  RandomSource& random = context.get_random();
  std::vector attacks{attack};
  // Only a missing block causes a BlockRequest.
  if (cluster_.get_options().replica.min_sharing_bytes_per_second == 0) {
    attacks.push_back({"lose_blocks", attack.role, [](Interception& interception) {
                         return interception.is_withheld =
                                    std::holds_alternative<BlockDelivery>(interception.message) &&
                                    interception.random.draw_percent(30);
                       }});
  }
  bad_replica_->set_attacks(attacks);
  for (const Duration deadline = context.get_time() + duration; context.get_time() < deadline;) {
    assign_role(static_cast<AttackRole>(random.draw_in_range(0, 3)));
    context.run_for(random.draw_duration(10ms, 1s));
    if (!random.draw_percent(30)) continue;
    SimulatedHost& host = cluster_.get_host(random.draw_replica(all_replicas));
    host.crash_process(CrashKind::kill);
    host.start_process();
  }
}

Duration AttackRun::measure_handover(std::vector<Attack> attacks) {
  SimulationContext& context = cluster_.get_context();
  bad_replica_->set_attacks(std::move(attacks));
  const Duration start_time = context.get_time();
  assign_role(AttackRole::follower);
  context.run_for(100ms);
  commit_batch(cluster_, make_transfer_batch(cluster_, fmt::format("handover{}", start_time.count())),
               correct_replicas);
  return context.get_time() - start_time;
}

void AttackRun::require_progress(const ExpectedRefusal& refusal) {
  const SharedBatch batch = make_transfer_batch(cluster_, "progress");
  if (refusal.needs_forwarding) {
    const auto has_receipt = std::make_shared<bool>(false);
    cluster_.submit_batch(
        0, batch, [=](const SubmitUpdate& update) { *has_receipt = !update.receipts.empty(); },
        /*may_forward=*/true);
    wait_until(
        cluster_, [&] { return *has_receipt; }, "a receipt through a follower");
  } else {
    commit_batch(cluster_, batch, refusal.loses_leadership ? correct_replicas : all_replicas);
  }
  ReplicaSet answering_replicas = 0;
  const Duration deadline = cluster_.get_context().get_time() + progress_timeout;
  for (ReplicaId id = 0; !contains_majority(answering_replicas, all_replicas); id = (id + 1) % 7) {
    require_condition(cluster_.get_context().get_time() < deadline, "no progress: only {:b} answer reads",
                      answering_replicas);
    if (id != bad_id &&
        std::holds_alternative<BalanceAnswer>(query_balance(cluster_, id, {"bank01", "EUR"}))) {
      answering_replicas |= to_replica_set(id);
    }
  }
}

void AttackRun::verify_outcome() {
  for (SimulatedClient& client : clients_) client.stop_new_requests();
  cluster_.get_network().heal_network();
  cluster_.get_host(bad_id).crash_process(CrashKind::kill);
  wait_until_converged(cluster_, correct_replicas);

  // The final checks ask every replica for receipts, so the bad one returns as a correct one.
  bad_replica_->set_attacks({});
  cluster_.get_host(bad_id).start_process();
  finish_workload(cluster_, clients_);
  audit_ledger(cluster_);
  cluster_.get_trace_monitor().finish_validation();
}

}  // namespace lemark::adversary
