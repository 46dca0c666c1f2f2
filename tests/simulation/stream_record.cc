#include "simulation/stream_record.h"

namespace lemark::simulation {
namespace {

constexpr Duration max_abandoned_duration = 60s;

struct TransferRecord {
  std::optional<EntryId> id;
  size_t call_count = 0;
  size_t receipt_count = 0;
  size_t first_execution_count = 0;  // Of the receipts without is_replay.
};
using TransferRecords = std::map<std::string, TransferRecord, std::less<>>;

std::string get_reference(const StreamCall& call) {
  return std::string(call.batch->items.front().fields.reference);
}

TransferRecords collect_transfers(const PromiseChecker& checker, const std::deque<StreamCall>& calls) {
  TransferRecords transfers;
  for (const StreamCall& call : calls) {
    TransferRecord& transfer = transfers[get_reference(call)];
    ++transfer.call_count;
    transfer.receipt_count += call.is_replay ? 1 : 0;
    transfer.first_execution_count += call.is_replay == false ? 1 : 0;
  }
  for (LogIndex index = 1; const std::optional<Leaf> leaf = checker.find_leaf(index); ++index) {
    if (const auto* body = std::get_if<TransferBody>(&leaf->body))
      transfers[std::string(body->fields.reference)].id = leaf->id;
  }
  return transfers;
}

void check_replay_flags(const TransferRecords& transfers) {
  for (const auto& [reference, transfer] : transfers) {
    require_condition(transfer.first_execution_count <= 1,
                      "K5: {} calls got the receipt of {} without is_replay", transfer.first_execution_count,
                      reference);
    require_condition(transfer.call_count != 1 || transfer.first_execution_count == transfer.receipt_count,
                      "K5: the only call of {} was answered as a replay", reference);
  }
}

}  // namespace

void check_stream_record(SimulatedCluster& cluster, const std::deque<StreamCall>& calls) {
  const TransferRecords transfers = collect_transfers(cluster.get_checker(), calls);
  check_replay_flags(transfers);
  std::map<size_t, LogIndex> last_indexes;  // By stream.
  for (const StreamCall& call : calls) {
    const std::string reference = get_reference(call);
    const TransferRecord& transfer = transfers.at(reference);
    if (!transfer.id || transfer.call_count > 1) continue;
    if (call.possible_leaders) {
      cluster.get_context().increment_counter("stream.abandoned_batch_executed");
      require_condition(
          (cluster.get_leaders(transfer.id->term, transfer.id->term) & *call.possible_leaders) != 0,
          "C32: the abandoned transfer {} executed as {}, under a later leader", reference,
          format_transaction_id(*transfer.id));
    }
    if (call.is_refused) continue;
    const LogIndex previous_index = std::exchange(last_indexes[call.stream_index], transfer.id->index);
    require_condition(previous_index < transfer.id->index,
                      "transfer {} executed at index {}, but its predecessor in the stream at index {}",
                      reference, transfer.id->index, previous_index);
  }
}

void check_abandonment_limit(SimulatedCluster& cluster, const std::deque<StreamCall>& calls) {
  const TransferRecords transfers = collect_transfers(cluster.get_checker(), calls);
  for (const StreamCall& call : calls) {
    const TransferRecord& transfer = transfers.at(get_reference(call));
    if (!transfer.id || transfer.call_count > 1 || !call.possible_leaders) continue;
    const Timestamp time = cluster.get_checker().find_leaf(transfer.id->index).value().ledger_time;
    require_condition(time <= call.abandonment_time + max_abandoned_duration.count(),
                      "C32: the transfer {} executed {} s after it was abandoned", get_reference(call),
                      Duration(time - call.abandonment_time) / 1s);
  }
}

}  // namespace lemark::simulation
