#include "simulation/return_client.h"

#include "testing/test_genesis.h"

namespace lemark::simulation {

ReturnClient::ReturnClient(SimulatedCluster& cluster)
    : cluster_(cluster),
      context_(cluster.get_context()),
      random_(context_.get_random()),
      workload_(test_debit_cap_minor / 20,
                [this](uint64_t limit) { return random_.draw_in_range(0, limit - 1); }) {
  send_next_request();
}

void ReturnClient::send_next_request() {
  if (is_stopped_) return;
  context_.schedule_event(random_.draw_log_duration(2ms, 100ms), [this] { send_next_request(); });
  cluster_.submit_batch(
      random_.draw_replica(cluster_.get_replicas()), workload_.draw_batch(context_.get_wall_time()),
      [this](const SubmitUpdate& update) { record_receipts(update); }, /*may_forward=*/true);
}

void ReturnClient::record_receipts(const SubmitUpdate& update) {
  for (const ReceiptRun& run : update.receipts) {
    const ReceiptRange& range = run.receipts;
    const Configuration* configuration =
        cluster_.get_configurations().find_configuration(range.certificate->checkpoint.configuration_number);
    if (configuration != nullptr && parse_leaf(range.leaves.get_leaf(0)).kind == EntryKind::transfer)
      workload_.add_receipt(range.leaves.get_leaf(0),
                            format_receipt(*configuration, range, range.first_index));
  }
}

void ReturnClient::check_returns() {
  const std::string violation = describe_failure([this] {
    for (LogIndex index = 1; const std::optional<Leaf> leaf = cluster_.get_checker().find_leaf(index);
         ++index) {
      if (const std::string label = workload_.check_leaf(*leaf); !label.empty())
        context_.increment_counter("returns." + label);
    }
  });
  require_condition(violation.empty(), "{}", violation);
}

}  // namespace lemark::simulation
