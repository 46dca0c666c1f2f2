// Overload by a member that signs the order of its batches, and that keeps sending after a refusal, as with
// `lemark bench --congestion-control false`. The costs are those of backlog_scenarios.cc.

#include "scenario/scripts/script.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"

namespace lemark::simulation::ordered_overload {
namespace {

constexpr OperationCosts stream_costs{
    .call = 50us, .signature_check = 2ms, .history_job = 1ms, .request_read = 100us, .request_check = 400us};
constexpr int64_t stream_peak_rate = 1s / stream_costs.signature_check;
constexpr ReplicaId stream_replica_count = 3;
constexpr size_t stream_payload_bytes = size_t{32} << 10;
constexpr size_t stream_count = 16;
constexpr Duration resubmission_interval = 300ms;
constexpr Duration attempt_timeout = 4 * resubmission_interval;
constexpr Duration retry_delay = 500ms;

// Its attempts rotate through the streams, which end at r1. Its scheduled events keep it alive.
class StreamingMember : public std::enable_shared_from_this<StreamingMember> {
 public:
  StreamingMember(Script& script, bool signs_order)
      : context_(script.get_cluster().get_context()), host_(script.get_host(1)), signs_order_(signs_order) {}

  // Returns the receipts per second.
  int64_t offer_load(int64_t rate, Duration duration) {
    const size_t initial_count = transfer_count_ - get_backlog();
    for (int64_t index = 0; index < rate * duration / 1s; ++index) {
      creation_times_[transfer_count_] = context_.get_wall_time();
      submit_transfer(transfer_count_++);
      context_.run_for(Duration(1s) / rate);
    }
    return static_cast<int64_t>(transfer_count_ - get_backlog() - initial_count) * 1s / duration;
  }
  size_t get_backlog() const { return creation_times_.size(); }
  // The audit of the ledger assumes that no transfer commits after it has begun.
  void abandon_transfers() {
    creation_times_.clear();
    context_.run_for(2 * attempt_timeout);
  }

 private:
  struct Attempt {
    size_t number = 0;
    Duration deadline{};
  };
  struct Stream {
    uint64_t last_sequence = 0;
    // By their sequences.
    std::map<uint64_t, Attempt> sent_attempts;
    std::map<uint64_t, Attempt> failed_attempts;
  };

  void submit_transfer(size_t number) {
    if (!creation_times_.contains(number)) return;
    send_attempt(attempt_count_++ % stream_count, {number, context_.get_time() + attempt_timeout});
    context_.schedule_event(resubmission_interval,
                            [self = shared_from_this(), number] { self->submit_transfer(number); });
  }

  void send_attempt(size_t stream_index, Attempt attempt, bool is_first = false) {
    Stream& stream = streams_.at(stream_index);
    const bool follows_previous =
        !is_first && !(stream.sent_attempts.empty() && stream.failed_attempts.empty());
    const StreamPosition position{stream_index + 1, ++stream.last_sequence, follows_previous};
    stream.sent_attempts[position.sequence] = attempt;
    const auto is_cancelled = std::make_shared<std::atomic<bool>>();
    context_.schedule_event(attempt.deadline - context_.get_time(), [is_cancelled] { *is_cancelled = true; });
    const std::string member = format_member_name(0);
    const TestTransfer transfer{.reference = std::to_string(attempt.number),
                                .created_at = creation_times_.at(attempt.number),
                                .debtor_account = member,
                                .payload = std::string(stream_payload_bytes, 'x')};
    host_.post_submission({.batch = make_stream_batch(member, {transfer},
                                                      signs_order_ ? std::optional(position) : std::nullopt),
                           .callback = std::bind_front(&StreamingMember::handle_update, shared_from_this(),
                                                       stream_index, position.sequence),
                           .may_forward = true,
                           .omits_pending = true,
                           .is_cancelled = is_cancelled,
                           .stream_number = static_cast<uint8_t>(stream_index),
                           .checks_predecessor = true});
  }

  void handle_update(size_t stream_index, uint64_t sequence, const SubmitUpdate& update) {
    if (!update.is_final) return;
    Stream& stream = streams_.at(stream_index);
    auto attempt = stream.sent_attempts.extract(sequence);
    if (!update.receipts.empty()) {
      creation_times_.erase(attempt.mapped().number);
      return;
    }
    if (stream.failed_attempts.empty()) {
      context_.schedule_event(
          retry_delay, [self = shared_from_this(), stream_index] { self->resend_attempts(stream_index); });
    }
    stream.failed_attempts.insert(std::move(attempt));
  }

  void resend_attempts(size_t stream_index) {
    bool is_first = true;
    for (const auto& [sequence, attempt] : std::exchange(streams_.at(stream_index).failed_attempts, {})) {
      if (creation_times_.contains(attempt.number) && attempt.deadline > context_.get_time())
        send_attempt(stream_index, attempt, std::exchange(is_first, false));
    }
  }

  SimulationContext& context_;
  SimulatedHost& host_;
  const bool signs_order_;
  size_t transfer_count_ = 0;
  size_t attempt_count_ = 0;
  std::map<size_t, Timestamp> creation_times_;  // Of the transfers without a receipt, by their numbers.
  std::array<Stream, stream_count> streams_;
};

std::shared_ptr<StreamingMember> start_member(Script& script, bool signs_order) {
  script.start_cluster(stream_replica_count);
  for (ReplicaId replica = 0; replica < stream_replica_count; ++replica)
    script.get_host(replica).set_operation_costs(stream_costs);
  return std::make_shared<StreamingMember>(script, signs_order);
}

// At 80% of the capacity, the backlog of 500 transfers would drain in 3.4 s.
void require_drain_after_burst(Script& script, bool signs_order) {
  const auto member = start_member(script, signs_order);
  member->offer_load(2 * stream_peak_rate, 1s);
  member->offer_load(stream_peak_rate / 2, 4s);
  const size_t backlog = member->get_backlog();
  require_condition(backlog <= stream_peak_rate / 5, "the backlog has {} transfers", backlog);
  member->abandon_transfers();
}

}  // namespace

LEMARK_SCENARIO(backlog_of_unordered_streams_drains, 1) {
  require_drain_after_burst(script, /*signs_order=*/false);
}

// These two are known issues.
LEMARK_SCENARIO(DISABLED_surge_of_ordered_streams_keeps_goodput, 1) {
  const auto member = start_member(script, /*signs_order=*/true);
  member->offer_load(2 * stream_peak_rate, 1s);
  const int64_t goodput = member->offer_load(2 * stream_peak_rate, 2s);
  require_condition(goodput >= stream_peak_rate * 9 / 10, "the goodput is {} a second", goodput);
  member->abandon_transfers();
}

LEMARK_SCENARIO(DISABLED_backlog_of_ordered_streams_drains, 1) {
  require_drain_after_burst(script, /*signs_order=*/true);
}

}  // namespace lemark::simulation::ordered_overload
