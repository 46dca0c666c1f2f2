#include "server/response_check.h"

#include <atomic>

#include "common/codec.h"
#include "common/sampler.h"
#include "rpc/compact_receipts.h"

namespace lemark {
namespace {

constexpr int response_burst_count = 16;

Bytes serialize_receipts(const ReceiptRange& range) {
  Bytes bytes = encode_fields(range.first_index, range.range_proof, *range.certificate);
  for (size_t offset = 0; offset < range.leaves.size(); ++offset)
    ByteWriter(bytes).write_raw(range.leaves.get_leaf(offset));
  return bytes;
}

std::atomic<bool> is_checking_all_responses = false;

}  // namespace

void check_all_responses() { is_checking_all_responses = true; }

bool should_check_response() {
  if (is_checking_all_responses.load(std::memory_order_relaxed)) return true;
  thread_local Sampler sampler(response_burst_count);
  return sampler.try_take_sample(
      std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
}

Bytes serialize_answer(const BalanceAnswer& answer) {
  const EarlierBalance earlier = answer.earlier.value_or(EarlierBalance());
  return encode_fields(answer.balance_minor, answer.debit_cap_minor, answer.sequence, answer.commit_index,
                       earlier.balance_minor, earlier.sequence);
}

Bytes serialize_answer(const StatusAnswer& answer) {
  return encode_fields(static_cast<uint8_t>(answer.status), answer.id, answer.commit_index,
                       answer.payment_state, answer.receipt ? serialize_receipts(*answer.receipt) : Bytes());
}

Bytes serialize_answer(const ReadAnswer& answer) {
  if (const auto* balance = std::get_if<BalanceAnswer>(&answer)) return serialize_answer(*balance);
  if (const auto* status = std::get_if<StatusAnswer>(&answer)) return serialize_answer(*status);
  return {};
}

Bytes serialize_answer(const WatchAnswer& answer) {
  Bytes bytes = encode_fields(answer.next_cursor, answer.commit_index);
  for (const Bytes& payload : answer.payloads) ByteWriter(bytes).write_fields(payload);
  for (const ReceiptRange& range : answer.ranges) ByteWriter(bytes).write_fields(serialize_receipts(range));
  return bytes;
}

Bytes serialize_answer(const SignedTransferAnswer& answer) {
  return encode_fields(serialize_receipts(answer.receipt), answer.payload, answer.authorization,
                       answer.commit_index, answer.condition);
}

Bytes serialize_answer(const PaymentAnswer& answer) {
  return encode_fields(answer.candidates, answer.searched_id, answer.commit_index);
}

Bytes serialize_answer(const OpenPaymentsAnswer& answer) {
  return encode_fields(answer.payments, answer.has_more, answer.pause_id, answer.commit_index);
}

Bytes serialize_answer(const ConsistencyAnswer& answer) {
  return encode_fields(answer.proof, answer.certificate);
}

Bytes serialize_answer(const SubmitUpdate& update) {
  Bytes bytes = encode_fields(update.expired_offsets, update.is_final);
  ByteWriter writer(bytes);
  for (const auto& [offset, reason] : update.skipped_transfers) writer.write_fields(offset, reason);
  for (const PendingRun& run : update.pending)
    writer.write_fields(run.first_offset, run.count, run.first_id, run.is_replay);
  for (const ReceiptRun& run : update.receipts)
    writer.write_fields(run.first_offset, run.is_replay, serialize_receipts(run.receipts));
  return bytes;
}

bool decodes_to_update(const v1::SubmitResponse& response, const SharedBatch& batch, const Bytes& expected) {
  // The certificates of `response` are unknown fields until it is parsed.
  v1::SubmitResponse parsed;
  if (!parsed.ParseFromString(response.SerializeAsString())) return false;
  try {
    SubmitUpdate update = from_proto(parsed);
    for (ReceiptRun& run : update.receipts) restore_leaves(*batch, run);
    return serialize_answer(update) == expected;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace lemark
