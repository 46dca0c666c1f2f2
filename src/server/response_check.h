#pragma once

// An answer is encoded after its steps. The server decodes a sample of its responses as a client would, and
// compares each with its answer. These functions are thread-safe.

#include "rpc/conversions.h"
#include "rpc/member_conversions.h"

namespace lemark {

bool should_check_response();
// Ends the sampling, for the rest of the process.
void check_all_responses();

// Each returns what an answer states about the ledger, without using protobuf.
Bytes serialize_answer(const BalanceAnswer& answer);
Bytes serialize_answer(const StatusAnswer& answer);
Bytes serialize_answer(const ReadAnswer& answer);
Bytes serialize_answer(const WatchAnswer& answer);
Bytes serialize_answer(const SignedTransferAnswer& answer);
Bytes serialize_answer(const PaymentAnswer& answer);
Bytes serialize_answer(const OpenPaymentsAnswer& answer);
Bytes serialize_answer(const ConsistencyAnswer& answer);
Bytes serialize_answer(const SubmitUpdate& update);

// False if `response` is sampled, and does not decode to `answer`.
bool passes_response_check(const auto& response, const auto& answer) {
  try {
    return !should_check_response() || serialize_answer(from_proto(response)) == serialize_answer(answer);
  } catch (const Error&) {
    return false;
  }
}

// `expected` is the serialize_answer of the update. `batch` may be null if that has no receipts.
bool decodes_to_update(const v1::SubmitResponse& response, const SharedBatch& batch, const Bytes& expected);

}  // namespace lemark
