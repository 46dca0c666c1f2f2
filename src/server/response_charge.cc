#include "server/response_charge.h"

namespace lemark {
namespace {

constexpr size_t max_pending_response_bytes = size_t{32} << 20;
// Of a leaf, a candidate or a listed payment.
constexpr size_t typical_element_bytes = 256;

}  // namespace

size_t estimate_answer_bytes(const WatchAnswer& answer) {
  size_t byte_count = 0;
  for (const ReceiptRange& range : answer.ranges)
    byte_count += range.leaves.size() * typical_element_bytes + range.range_proof.size() * sizeof(Digest);
  for (const Bytes& payload : answer.payloads) byte_count += payload.size();
  return byte_count;
}

size_t estimate_answer_bytes(const SignedTransferAnswer& answer) { return answer.payload.size(); }

size_t estimate_answer_bytes(const PaymentAnswer& answer) {
  return answer.candidates.size() * typical_element_bytes;
}

size_t estimate_answer_bytes(const OpenPaymentsAnswer& answer) {
  return answer.payments.size() * typical_element_bytes;
}

std::optional<Error> ResponseCharge::find_limit_error() const {
  if (usage_->pending_response_bytes - byte_count_ < max_pending_response_bytes) return std::nullopt;
  return Error(ErrorCode::overloaded, fmt::format("over {} bytes of responses to the caller are waiting",
                                                  max_pending_response_bytes));
}

}  // namespace lemark
