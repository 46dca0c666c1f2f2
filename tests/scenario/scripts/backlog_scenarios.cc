// Operations cost time, and clients resubmit and poll. A backlog must drain although it multiplies their
// requests. With even seeds, resubmissions go to random replicas.

#include "scenario/scripts/script.h"
#include "service/congestion_window.h"
#include "simulation/resubmitting_client.h"

namespace lemark::simulation {
namespace {

// The costs are far above the real ones, so that few transfers overload a replica. The payload then makes an
// origin's window about as many milliseconds of work as it really is.
constexpr OperationCosts costs{.call = 50us, .signature_check = 2ms, .history_job = 1ms};
constexpr size_t payload_bytes = size_t{32} << 10;
constexpr int64_t peak_rate = 1s / costs.signature_check;
constexpr int64_t base_rate = peak_rate / 4;
constexpr int64_t member_count = 3;
constexpr int64_t replica_count = 5;
// The work of a burst at every origin.
constexpr Duration max_small_member_latency =
    replica_count * int64_t{2 * CongestionWindow::min_bytes / payload_bytes} * costs.signature_check;
// The transfers of 200 ms.
constexpr int64_t max_steady_backlog = base_rate / 5;

class Workload {
 public:
  explicit Workload(Script& script, std::optional<Duration> attempt_timeout = {},
                    std::optional<bool> changes_origin = {})
      : script_(script) {
    script.start_cluster(replica_count);
    for (const ReplicaId replica : list_replica_ids(script.get_cluster().get_replicas()))
      script.get_host(replica).set_operation_costs(costs);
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

// tests/known_issues runs it. The other members' resubmissions reach the small member's origin too.
LEMARK_SCENARIO(DISABLED_longer_overload_spares_member_at_a_shared_origin, 1) {
  Workload workload(script, std::nullopt, /*changes_origin=*/true);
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

}  // namespace lemark::simulation
