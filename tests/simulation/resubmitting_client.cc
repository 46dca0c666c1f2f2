#include "simulation/resubmitting_client.h"

#include "testing/test_genesis.h"

namespace lemark::simulation {

ResubmittingClient::ResubmittingClient(SimulatedCluster& cluster, size_t member_index,
                                       ResubmissionOptions options)
    : cluster_(cluster),
      context_(cluster.get_context()),
      member_(format_member_name(member_index)),
      options_(options),
      origin_(list_replica_ids(cluster.get_replicas()).at(member_index)) {}

void ResubmittingClient::set_transfers_per_second(int64_t rate) {
  transfers_per_second_ = rate;
  if (!std::exchange(is_creating_, true)) create_transfer();
}

TestTransfer ResubmittingClient::create_test_transfer(size_t number, Timestamp created_at) const {
  return {.reference = fmt::format("resubmitted-{}", number),
          .created_at = created_at,
          .debtor_account = member_,
          .payload = std::string(options_.payload_bytes, 'x')};
}

void ResubmittingClient::create_transfer() {
  is_creating_ = transfers_per_second_ > 0;
  if (!is_creating_) return;
  const size_t number = transfer_count_++;
  unresolved_batches_[number] =
      make_test_batch(member_, {create_test_transfer(number, context_.get_wall_time())});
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
  if (!ordered_streams_.empty()) {
    return send_ordered_attempt(attempt_count_++ % ordered_streams_.size(), number,
                                context_.get_time() + options_.attempt_timeout.value());
  }
  const SubmitCallback callback = [this, self = shared_from_this(), number](const SubmitUpdate& update) {
    if (!unresolved_batches_.contains(number)) return;
    if (follows_redirects_ && update.leader_hint != no_replica)
      return send_attempt(number, origin_ = update.leader_hint);
    if (!update.receipts.empty()) record_receipt(number);
  };
  const SharedBatch& batch = unresolved_batches_.at(number);
  if (has_admission_control_)
    return cluster_.submit_to_stream(origin, {batch, callback, 0, options_.attempt_timeout});
  const auto is_cancelled = std::make_shared<std::atomic<bool>>();
  if (options_.attempt_timeout)
    context_.schedule_event(*options_.attempt_timeout, [is_cancelled] { *is_cancelled = true; });
  cluster_.submit_batch(origin, batch, callback, /*may_forward=*/true, /*lookup_index=*/{}, is_cancelled);
}

void ResubmittingClient::send_ordered_attempt(uint8_t stream_number, size_t number, Duration deadline) {
  const Duration now = context_.get_time();
  const auto entry = unresolved_batches_.find(number);
  if (entry == unresolved_batches_.end() || deadline <= now) return;
  OrderedStream& stream = ordered_streams_[stream_number];
  std::erase_if(stream.attempts, [now](const auto& attempt) { return attempt.second.deadline <= now; });
  const uint64_t sequence = ++stream.last_sequence;
  const StreamPosition position{stream_number + 1U, sequence, stream.attempts.contains(sequence - 1)};
  stream.attempts[sequence] = {number, deadline};
  context_.increment_counter("client.ordered_request");
  const SharedBatch batch = make_stream_batch(
      member_, {create_test_transfer(number, entry->second->items.front().fields.created_at)}, position);
  cluster_.submit_to_stream(origin_, {batch,
                                      std::bind_front(&ResubmittingClient::handle_ordered_update,
                                                      shared_from_this(), stream_number, sequence),
                                      stream_number, deadline - now});
}

void ResubmittingClient::handle_ordered_update(uint8_t stream_number, uint64_t sequence,
                                               const SubmitUpdate& update) {
  auto& attempts = ordered_streams_[stream_number].attempts;
  const auto entry = attempts.find(sequence);
  if (!update.is_final || entry == attempts.end()) return;
  if (entry->second.deadline <= context_.get_time()) return;  // The client no longer waits for it.
  if (!update.receipts.empty()) return record_receipt(attempts.extract(entry).mapped().number);
  const std::map failed_attempts(entry, attempts.end());
  attempts.erase(entry, attempts.end());
  for (const auto& [failed_sequence, attempt] : failed_attempts)
    send_ordered_attempt(stream_number, attempt.number, attempt.deadline);
}

void ResubmittingClient::record_receipt(size_t number) {
  const auto entry = unresolved_batches_.find(number);
  if (entry == unresolved_batches_.end()) return;
  const Timestamp created_at = entry->second->items.front().fields.created_at;
  max_latency_ = std::max(max_latency_, Duration(context_.get_wall_time() - created_at));
  max_displacement_ =
      std::max(max_displacement_, get_receipt_count() - std::min(get_receipt_count(), number));
  unresolved_batches_.erase(entry);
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
