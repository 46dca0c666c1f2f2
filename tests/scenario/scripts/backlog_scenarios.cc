// Operations cost time, and clients resubmit and poll. A backlog must drain although it multiplies their
// requests. With even seeds, resubmissions go to random replicas.

#include "scenario/scripts/script.h"
#include "service/congestion_window.h"
#include "simulation/resubmitting_client.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"

namespace lemark::simulation {
namespace {

// The costs are far above the real ones, so that few transfers overload a replica. The payload then makes an
// origin's window about as many milliseconds of work as it really is.
constexpr OperationCosts costs{
    .call = 50us, .signature_check = 2ms, .history_job = 1ms, .request_read = 100us, .request_check = 400us};
constexpr size_t payload_bytes = size_t{32} << 10;
constexpr int64_t peak_rate = 1s / costs.signature_check;
constexpr int64_t base_rate = peak_rate / 4;
constexpr int64_t member_count = 3;
constexpr int64_t replica_count = 5;
// The work of a burst at every origin.
constexpr Duration max_small_member_latency =
    replica_count * int64_t{2 * CongestionWindow::max_floor_bytes / payload_bytes} * costs.signature_check;
// The transfers of 200 ms.
constexpr int64_t max_steady_backlog = base_rate / 5;
constexpr size_t window_batch_count = CongestionWindow::max_floor_bytes / payload_bytes;

void start_costed_cluster(Script& script) {
  script.start_cluster(replica_count);
  for (const ReplicaId replica : list_replica_ids(script.get_cluster().get_replicas()))
    script.get_host(replica).set_operation_costs(costs);
}

class Workload {
 public:
  explicit Workload(Script& script, std::optional<Duration> attempt_timeout = {},
                    std::optional<bool> changes_origin = {})
      : script_(script) {
    start_costed_cluster(script);
    const ResubmissionOptions options{
        .attempt_timeout = attempt_timeout,
        .payload_bytes = payload_bytes,
        .changes_origin = changes_origin.value_or(script.get_options().seed % 2 == 0)};
    for (size_t index = 0; index < member_count; ++index)
      clients_.push_back(std::make_shared<ResubmittingClient>(script.get_cluster(), index, options));
    offer_load(base_rate, 500ms);
    LEMARK_REQUIRE(count_backlog() <= max_steady_backlog);
  }
  ~Workload() { set_rate(0); }

  void offer_load(int64_t rate, Duration duration) {
    set_rate(rate);
    script_.run_for(duration);
  }

  // Offers base_rate. After `grace_period`, receipts must come at min_rate until no backlog remains.
  void require_drain(Duration grace_period = {}) {
    constexpr int64_t min_rate = peak_rate * 4 / 5;
    const int64_t backlog = count_backlog();
    LEMARK_REQUIRE(backlog > 4 * max_steady_backlog && script_.get_counter("client.poll") > 0 &&
                   script_.get_counter("client.resubmission") > 0);
    set_rate(base_rate);
    SimulationContext& context = script_.get_cluster().get_context();
    const Duration max_duration = grace_period + backlog * Duration(1s) / (min_rate - base_rate);
    const Duration deadline = context.get_time() + max_duration;
    script_.wait_until(
        [&] { return count_backlog() <= max_steady_backlog || context.get_time() > deadline; });
    require_condition(context.get_time() <= deadline, "a backlog of {} transfers took over {} ms to drain",
                      backlog, max_duration / 1ms);
  }

  // The last member offers `small_rate`.
  void require_service_under_overload(Duration duration, int64_t small_rate) {
    const Term term = script_.get_status(0).term;
    const int64_t initial_count = count_receipts();
    for (const auto& client : std::span(clients_).first(member_count - 1))
      client->set_transfers_per_second(3 * peak_rate / (member_count - 1));
    clients_.back()->set_transfers_per_second(small_rate);
    script_.run_for(duration);
    const Duration latency = clients_.back()->get_max_latency();
    require_condition(
        latency < max_small_member_latency && clients_.back()->get_unresolved_count() <= max_steady_backlog,
        "the small member has waited {} ms", latency / 1ms);
    const int64_t goodput = (count_receipts() - initial_count) * Duration(1s) / duration;
    require_condition(goodput >= peak_rate * 9 / 10, "the goodput is {} a second", goodput);
    LEMARK_REQUIRE(script_.get_status(0).term == term);
  }

  // Under admission control, all members offer three times the capacity for `duration`.
  void require_controlled_surge(Duration duration) {
    const Term term = script_.get_status(0).term;
    offer_load(3 * peak_rate, duration / 2);
    const int64_t initial_count = count_receipts();
    offer_load(3 * peak_rate, duration / 2);
    const int64_t goodput = (count_receipts() - initial_count) * Duration(2s) / duration;
    require_condition(goodput >= peak_rate * 9 / 10, "the goodput is {} a second", goodput);
    LEMARK_REQUIRE(script_.get_counter("request_refused_for_overload") > 0);
    for (ReplicaId origin = 0; origin < member_count; ++origin) {
      const Duration delay = script_.get_host(origin).get_queue_delay();
      require_condition(delay < 750ms, "batches wait for {} ms at r{}", delay / 1ms, origin);
    }
    require_drain();
    LEMARK_REQUIRE(script_.get_status(0).term == term);
  }

  // After `settling_time`, nothing is refused, and at most the transfers of `max_latency` are unanswered.
  void require_normal_service(int64_t rate, Duration settling_time, Duration max_latency = 200ms) {
    offer_load(rate, settling_time);
    const uint64_t refusal_count = script_.get_counter("request_refused_for_overload");
    offer_load(rate, 1s);
    LEMARK_REQUIRE(script_.get_counter("request_refused_for_overload") == refusal_count);
    require_condition(count_backlog() <= rate * max_latency / 1s, "{} transfers are unanswered",
                      count_backlog());
  }

  // Without a preference for old requests, some transfer would be passed by almost its whole backlog.
  void require_fair_order() const {
    for (const auto& client : clients_) {
      require_condition(client->get_max_displacement() < client->get_receipt_count() * 9 / 20,
                        "{} newer transfers have passed one", client->get_max_displacement());
    }
  }

  ResubmittingClient& get_small_member() { return *clients_.back(); }

  void set_sync_delay(Duration delay) {
    for (ReplicaId replica = 0; replica < replica_count; ++replica)
      script_.get_host(replica).get_queues().set_sync_delay(delay);
  }

  // The audit of the ledger assumes that no transfer commits after it has begun.
  void finish_transfers() {
    set_rate(0);
    script_.wait_until([&] { return count_backlog() == 0; });
  }

 private:
  void set_rate(int64_t rate) {
    for (const auto& client : clients_) client->set_transfers_per_second(rate / member_count);
  }

  int64_t count_receipts() const {
    size_t receipt_count = 0;
    for (const auto& client : clients_) receipt_count += client->get_receipt_count();
    return static_cast<int64_t>(receipt_count);
  }

  int64_t count_backlog() const {
    size_t backlog = 0;
    for (const auto& client : clients_) backlog += client->get_unresolved_count();
    return static_cast<int64_t>(backlog);
  }

  Script& script_;
  std::vector<std::shared_ptr<ResubmittingClient>> clients_;
};

// The members submit to one origin while nothing commits.
void require_bounded_window(Script& script, size_t sender_count, size_t member_batch_count,
                            Duration member_interval) {
  script.get_options().replica.genesis.members = make_test_genesis(3, sender_count).members;
  script.start_cluster(3);
  const LogIndex initial_index = script.get_status(0).last_index;
  script.drop_messages<CoSignature>(all_replicas);
  size_t open_count = 0;
  for (size_t index = 0; index < sender_count; ++index) {
    const std::string member = format_member_name(index);
    for (size_t number = 0; number < member_batch_count; ++number, ++open_count) {
      const SharedBatch batch =
          make_test_batch(member, {{.reference = std::to_string(number),
                                    .created_at = script.get_cluster().get_context().get_wall_time(),
                                    .debtor_account = member,
                                    .payload = std::string(payload_bytes, 'x')}});
      script.get_cluster().submit_batch(
          1, batch, [&open_count](const SubmitUpdate& update) { open_count -= update.receipts.size(); },
          /*may_forward=*/true);
    }
    script.run_for(member_interval);
  }
  script.run_for(20ms);
  const LogIndex entry_count = script.get_status(0).last_index - initial_index;
  require_condition(entry_count > window_batch_count && entry_count < 4 * window_batch_count,
                    "the leader has appended {} entries", entry_count);
  script.clear_message_rules();
  script.wait_until([&] { return open_count == 0; });
}

}  // namespace

LEMARK_SCENARIO(backlog_drains_after_every_burst, 2) {
  Workload workload(script);
  for (const Duration duration : {2s, 1s}) {
    workload.offer_load(10 * base_rate, duration);
    workload.require_drain();
  }
  workload.finish_transfers();
}

// From seed 3 on, the clients abandon each attempt after four resubmissions.
LEMARK_SCENARIO(overload_keeps_goodput_and_spares_small_member, 4) {
  Workload workload(script, script.get_options().seed > 2 ? std::optional<Duration>(1200ms) : std::nullopt);
  // Half of the member's share of its origin.
  workload.require_service_under_overload(2s, peak_rate / replica_count / member_count / 2);
  workload.require_drain();
  workload.finish_transfers();
}

LEMARK_SCENARIO(longer_overload_spares_member_at_its_own_origin, 3) {
  Workload workload(script, script.get_options().seed > 2 ? std::optional<Duration>(1200ms) : std::nullopt,
                    /*changes_origin=*/false);
  workload.require_service_under_overload(3s, base_rate / member_count);
  workload.require_drain();
  workload.finish_transfers();
}

// The other members' resubmissions reach the small member's origin too.
LEMARK_SCENARIO(longer_overload_spares_member_at_a_shared_origin, 1) {
  Workload workload(script, std::nullopt, /*changes_origin=*/true);
  workload.get_small_member().follow_redirects();
  workload.require_service_under_overload(6s, peak_rate / replica_count / member_count / 2);
  workload.require_drain();
  workload.finish_transfers();
}

LEMARK_SCENARIO(backlog_drains_after_leader_kill, 2) {
  Workload workload(script);
  workload.offer_load(peak_rate, 500ms);
  script.crash_replicas(make_set({script.get_cluster().find_leader()}), CrashKind::kill);
  workload.offer_load(2 * peak_rate, 1s);
  workload.require_drain();
  workload.finish_transfers();
}

LEMARK_SCENARIO(backlog_drains_after_outage, 2) {
  Workload workload(script);
  script.crash_replicas(make_set({0, 3, 4}));
  workload.offer_load(base_rate, 7s);
  script.start_processes(all_replicas);
  workload.require_drain(/*grace_period=*/1s);
  workload.finish_transfers();
}

// In these, requests pass the AdmissionController, and the clients ignore its retry delay.
LEMARK_SCENARIO(controlled_surge_keeps_goodput_and_starves_no_transfer, 2) {
  Workload workload(script);
  script.get_cluster().enable_admission_control();
  workload.require_controlled_surge(2s);
  // Several origins serve one member independently.
  if (script.get_options().seed % 2 == 1) workload.require_fair_order();
  workload.require_normal_service(base_rate, 500ms);
  workload.finish_transfers();
}

LEMARK_SCENARIO(controlled_overload_spares_small_member, 2) {
  Workload workload(script);
  script.get_cluster().enable_admission_control();
  workload.require_service_under_overload(2s, peak_rate / replica_count / member_count / 2);
  workload.require_drain();
  workload.finish_transfers();
}

// The small member stays at its origin, which must not fall behind the quorum.
LEMARK_SCENARIO(controlled_overload_spares_member_that_ignores_redirects, 2) {
  Workload workload(script, std::nullopt, /*changes_origin=*/true);
  script.get_cluster().enable_admission_control();
  workload.require_service_under_overload(6s, peak_rate / replica_count / member_count / 2);
  workload.require_drain();
  workload.finish_transfers();
}

// A known issue: the small member's origin is slower than the quorum, so it lags and redirects the member.
LEMARK_SCENARIO(DISABLED_overload_spares_member_that_stays_at_a_slow_origin, 1) {
  Workload workload(script, std::nullopt, /*changes_origin=*/false);
  OperationCosts slow_costs = costs;
  slow_costs.signature_check *= 2;
  script.get_host(member_count - 1).set_operation_costs(slow_costs);
  workload.require_service_under_overload(3s, peak_rate / replica_count / member_count / 2);
  workload.finish_transfers();
}

// Each member sends almost half of the window while nothing commits, so none would have a queue.
LEMARK_SCENARIO(shares_of_many_members_add_up_to_no_further_windows, 2) {
  require_bounded_window(script, /*sender_count=*/16, /*member_batch_count=*/window_batch_count / 2 - 2,
                         /*member_interval=*/5ms);
}

LEMARK_SCENARIO(first_batches_of_many_members_add_up_to_no_further_windows, 2) {
  require_bounded_window(script, /*sender_count=*/5 * window_batch_count, /*member_batch_count=*/1,
                         /*member_interval=*/100us);
}

// A known issue: each member of r2 offers less than an equal share of the ledger, but shares are per origin.
LEMARK_SCENARIO(DISABLED_overload_spares_members_of_a_crowded_origin, 1) {
  constexpr size_t sender_count = 20;
  constexpr ReplicaId crowded_origin = replica_count - 1;
  script.get_options().replica.genesis.members = make_test_genesis(replica_count, sender_count).members;
  start_costed_cluster(script);
  std::vector<std::shared_ptr<ResubmittingClient>> clients;
  for (size_t index = 0; index < sender_count; ++index) {
    const auto origin = static_cast<ReplicaId>(std::min<size_t>(index, crowded_origin));
    clients.push_back(std::make_shared<ResubmittingClient>(
        script.get_cluster(), index, ResubmissionOptions{.payload_bytes = payload_bytes, .origin = origin}));
    clients.back()->follow_redirects();
    clients.back()->set_transfers_per_second(origin == crowded_origin ? peak_rate / sender_count - 1
                                                                      : peak_rate / 2);
  }
  script.run_for(3s);
  for (const auto& client : clients) client->set_transfers_per_second(0);
  for (const auto& client : clients) script.wait_until([&] { return client->get_unresolved_count() == 0; });
  for (const auto& client : std::span(clients).subspan(crowded_origin)) {
    require_condition(client->get_max_latency() < max_small_member_latency,
                      "the small member has waited {} ms", client->get_max_latency() / 1ms);
  }
}

LEMARK_SCENARIO(controlled_backlog_drains_after_outage, 2) {
  Workload workload(script);
  script.get_cluster().enable_admission_control();
  script.crash_replicas(make_set({0, 3, 4}));
  workload.offer_load(base_rate, 7s);
  script.start_processes(all_replicas);
  workload.require_drain(/*grace_period=*/1s);
  workload.require_normal_service(base_rate, 500ms);
  workload.finish_transfers();
}

// Each origin then needs more in flight than its window, and each transfer outlasts the resubmission timer.
LEMARK_SCENARIO(slow_disks_cause_no_refusal, 2) {
  constexpr Duration sync_delay = 150ms;
  Workload workload(script);
  script.get_cluster().enable_admission_control();
  workload.set_sync_delay(sync_delay);
  workload.require_normal_service(peak_rate / 2, 1s, /*max_latency=*/6 * sync_delay);
  LEMARK_REQUIRE(script.get_counter("request_refused_for_overload") == 0);
  workload.set_sync_delay({});
  workload.require_normal_service(base_rate, 500ms);
  workload.finish_transfers();
}

}  // namespace lemark::simulation
