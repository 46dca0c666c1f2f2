#include "simulation/resubmitting_client.h"

#include "testing/test_batch.h"
#include "testing/test_genesis.h"

namespace lemark::simulation {

ResubmittingClient::ResubmittingClient(SimulatedCluster& cluster, size_t member_index,
                                       ResubmissionOptions options)
    : cluster_(cluster),
      context_(cluster.get_context()),
      member_(format_member_name(member_index)),
      options_(options),
      origin_(options.origin ? *options.origin : list_replica_ids(cluster.get_replicas()).at(member_index)) {}

void ResubmittingClient::set_transfers_per_second(int64_t rate) {
  transfers_per_second_ = rate;
  if (!std::exchange(is_creating_, true)) create_transfer();
}

void ResubmittingClient::create_transfer() {
  is_creating_ = transfers_per_second_ > 0;
  if (!is_creating_) return;
  const size_t number = transfer_count_++;
  unresolved_batches_[number] =
      make_test_batch(member_, {{.reference = fmt::format("resubmitted-{}", number),
                                 .created_at = context_.get_wall_time(),
                                 .debtor_account = member_,
                                 .payload = std::string(options_.payload_bytes, 'x')}});
  submit_transfer(number, /*is_resubmission=*/false);
  schedule_poll(number);
  context_.schedule_event(context_.get_random().draw_duration(0us, Duration(2s) / transfers_per_second_),
                          [self = shared_from_this()] { self->create_transfer(); });
}

ReplicaId ResubmittingClient::select_origin(bool is_resubmission) {
  const ReplicaId other = context_.get_random().draw_replica(cluster_.get_replicas());
  if (!cluster_.get_host(origin_).is_running()) origin_ = other;
  return is_resubmission && options_.changes_origin ? other : origin_;
}

void ResubmittingClient::submit_transfer(size_t number, bool is_resubmission) {
  if (!unresolved_batches_.contains(number)) return;
  if (is_resubmission) context_.increment_counter("client.resubmission");
  send_attempt(number, select_origin(is_resubmission));
  context_.schedule_event(options_.resubmission_interval, [self = shared_from_this(), number] {
    self->submit_transfer(number, /*is_resubmission=*/true);
  });
}

void ResubmittingClient::send_attempt(size_t number, ReplicaId origin) {
  const SubmitCallback callback = [this, self = shared_from_this(), number](const SubmitUpdate& update) {
    const auto entry = unresolved_batches_.find(number);
    if (entry == unresolved_batches_.end()) return;
    if (follows_redirects_ && update.leader_hint != no_replica)
      return send_attempt(number, origin_ = update.leader_hint);
    if (update.receipts.empty()) return;
    const Timestamp created_at = entry->second->items.front().fields.created_at;
    max_latency_ = std::max(max_latency_, Duration(context_.get_wall_time() - created_at));
    max_displacement_ =
        std::max(max_displacement_, get_receipt_count() - std::min(get_receipt_count(), number));
    unresolved_batches_.erase(entry);
  };
  const auto is_cancelled = std::make_shared<std::atomic<bool>>();
  if (options_.attempt_timeout)
    context_.schedule_event(*options_.attempt_timeout, [is_cancelled] { *is_cancelled = true; });
  cluster_.submit_batch(origin, unresolved_batches_.at(number), callback, /*may_forward=*/true,
                        /*lookup_index=*/{}, is_cancelled);
}

void ResubmittingClient::schedule_poll(size_t number) {
  context_.schedule_event(options_.poll_interval, [this, self = shared_from_this(), number] {
    const auto entry = unresolved_batches_.find(number);
    if (entry == unresolved_batches_.end()) return;
    context_.increment_counter("client.poll");
    const TransferFields& fields = entry->second->items.front().fields;
    cluster_.read_status(origin_, {ReferenceKey{member_, std::string(fields.reference), fields.created_at}},
                         [](const Result<StatusAnswer>& /*result*/) {});
    schedule_poll(number);
  });
}

}  // namespace lemark::simulation
