#include "simulation/key_client.h"

#include "testing/test_genesis.h"

namespace lemark::simulation {

KeyClient::KeyClient(SimulatedCluster& cluster, size_t member_index)
    : cluster_(cluster),
      context_(cluster.get_context()),
      random_(context_.get_random()),
      member_(format_member_name(member_index)),
      workload_({member_,
                 {format_member_name((member_index + 1) % 3), format_member_name((member_index + 2) % 3)},
                 test_debit_cap_minor / 5,
                 [this](uint64_t limit) { return random_.draw_in_range(0, limit - 1); }}) {
  send_next_request();
}

void KeyClient::send_next_request() {
  if (is_stopped_) return;
  context_.schedule_event(random_.draw_log_duration(5ms, 200ms), [this] { send_next_request(); });
  if (random_.draw_percent(15)) list_keys();
  const SharedBatch batch = batches_.empty() || random_.draw_percent(75)
                                ? batches_.emplace_back(workload_.draw_batch(context_.get_wall_time(), 0))
                                : batches_[random_.draw_in_range(0, batches_.size() - 1)];
  cluster_.submit_batch(
      random_.draw_replica(cluster_.get_replicas()), batch,
      [this](const SubmitUpdate& update) {
        if (update.error && update.error->get_code() == ErrorCode::permission_denied)
          context_.increment_counter("keys.denied");
      },
      /*may_forward=*/true);
}

void KeyClient::list_keys() {
  cluster_.send_request(random_.draw_replica(cluster_.get_replicas()), [this](Replica& replica) {
    replica.list_keys({member_}, [this, required_index = cluster_.get_checker().get_known_commit_index()](
                                     Result<KeysAnswer> result) {
      auto* answer = std::get_if<KeysAnswer>(&result);
      if (answer == nullptr) return;
      if (answer->commit_index < required_index)
        context_.report_failure("P3: a list of keys at commit index {} follows index {}",
                                answer->commit_index, required_index);
      lists_.emplace(answer->commit_index, std::move(answer->keys));
    });
  });
}

void KeyClient::check_keys() {
  const std::string violation = describe_failure([this] {
    for (LogIndex index = 1; const std::optional<Leaf> leaf = cluster_.get_checker().find_leaf(index);
         ++index) {
      if (const std::string label = workload_.check_leaf(*leaf); !label.empty())
        context_.increment_counter("keys." + label);
      for (auto [list, end] = lists_.equal_range(index); list != end; ++list) {
        workload_.check_list(list->second);
        context_.increment_counter("keys.listed", list->second.size());
      }
    }
  });
  require_condition(violation.empty(), "{}: {}", member_, violation);
}

}  // namespace lemark::simulation
