#pragma once

#include <functional>
#include <optional>
#include <string>

#include "api/requests.h"
#include "client/batch_attempts.h"
#include "client/receipt.h"
#include "client/transfer_chain.h"

namespace lemark {

// A transfer that owns its data. Every retry must repeat all fields, created_at included.
struct TransferRequest {
  Operation operation = Operation::transfer;
  std::string reference;
  Timestamp created_at = 0;
  std::string debtor_account;
  std::string creditor_account;
  uint64_t amount_minor = 0;
  std::string currency;
  std::string payload;
  // With `identity` or `is_checked`, the answer can have a skip_reason, which the caller resolves. With only
  // `options`, and perhaps `deadline`, the library resolves it.
  TransferCondition condition;

  static TransferRequest from_view(const Transfer& transfer) {
    return {transfer.operation,
            std::string(transfer.reference),
            transfer.created_at,
            std::string(transfer.debtor_account),
            std::string(transfer.creditor_account),
            transfer.amount_minor,
            std::string(transfer.currency),
            std::string(to_string_view(transfer.payload))};
  }
  Transfer get_view() const {
    return {operation,        reference,    created_at, debtor_account,
            creditor_account, amount_minor, currency,   to_byte_view(payload)};
  }
  bool operator==(const TransferRequest&) const = default;
};

// The answer to a submission (`committed` with a receipt, or `expired`) or to a status query.
// A rejected transfer is `committed`: its receipt holds the reason.
// An open payment is `pending`, with a payment_state and the receipt of its opening event.
struct TransferAnswer {
  TransferStatus status = TransferStatus::unknown;
  std::optional<EntryId> id;
  std::optional<Receipt> receipt;
  // Of a submission: an earlier call has executed the transfer, and this one has moved no money.
  bool is_replay = false;
  LogIndex commit_index = 0;  // Of a status query: the state that it has read.
  // Only for a request with a condition: reference_used or search_required. The status is then `unknown`.
  // It is no proof, so if the lookup or the search finds nothing, submit the transfer again.
  std::optional<SkipReason> skip_reason;
  // These two accompany skip_reason.
  std::shared_ptr<const TransferRequest> skipped_transfer;
  std::shared_ptr<BatchAttempts> attempts;
  std::optional<PaymentState> payment_state;

  // If true, `receipt` is not final: the payment has neither settled nor been rejected.
  bool is_open() const { return payment_state.has_value(); }
  // Requires skip_reason. False, at most once per entry, if an attempt of this call has created `entry`.
  bool is_replay_of(const Receipt& entry) const { return attempts->resolve_replay(entry.get_leaf()); }
};

inline bool is_rejected_as_duplicate(const Result<TransferAnswer>& result) {
  const auto* answer = std::get_if<TransferAnswer>(&result);
  return answer != nullptr && answer->receipt &&
         answer->receipt->get_transfer().result.outcome == Outcome::duplicate;
}

struct FormatStatus {
  FormatVersion format_version = initial_format_version;
  bool is_upgraded = false;  // The ledger began before format version 4.
};

struct ClientOptions {
  // How long a submission or a read is retried. A submission that times out may still commit.
  Duration timeout = std::chrono::seconds(30);
  // The most transfers under one signature.
  size_t max_batch_size = max_batch_transfer_count;
  // While a batch is in flight, a small one follows the previous one after at least min_batch_interval, and
  // at least the commit latency divided by pipeline_depth. Each batch costs every replica a signature check.
  Duration min_batch_interval = std::chrono::milliseconds(2);
  size_t pipeline_depth = 16;
  // Sends large batches compressed, which takes a quarter of the bandwidth for ISO 20022 payloads.
  bool compress_batches = true;
  // Without it, as for a load test, the client sends every transfer at once however slow the answers are.
  bool uses_congestion_control = true;
  // Without it, as for a load test, a transfer or its status query is sent although another client of the
  // context has that transfer in flight.
  bool shares_requests = true;
  // Without it, as for a load test, a read believes one replica, except about `invalid` and `expired`.
  bool confirms_reads = true;
  // The limit on the size of the batches that are sent and unanswered.
  size_t max_in_flight_bytes = size_t{12} << 20;
  // The limit on the size of all unanswered transfers, sent or not.
  size_t max_queue_bytes = size_t{256} << 20;
  // Reports the transaction ID under which a leader appended a transfer, which is not yet committed.
  std::function<void(std::string_view reference, EntryId id)> on_pending;
};

}  // namespace lemark
