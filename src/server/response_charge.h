#pragma once

// A response can be thousands of times as large as its request, and waits for up to two threads before its
// stream's quota counts it. So it counts toward a limit of its own from the moment that its answer exists.

#include "api/open_payments.h"
#include "api/payment_search.h"
#include "api/signed_transfer.h"
#include "api/watch.h"
#include "server/callers.h"

namespace lemark {

// Each returns about the memory that an answer owns. Those without an overload are small, or shared.
size_t estimate_answer_bytes(const WatchAnswer& answer);
size_t estimate_answer_bytes(const SignedTransferAnswer& answer);
size_t estimate_answer_bytes(const PaymentAnswer& answer);
size_t estimate_answer_bytes(const OpenPaymentsAnswer& answer);

// The bytes of one response in CallerUsage::pending_response_bytes. One thread at a time uses it.
class ResponseCharge {
 public:
  explicit ResponseCharge(std::shared_ptr<CallerUsage> usage) : usage_(std::move(usage)) {}
  ResponseCharge(const ResponseCharge&) = delete;
  ResponseCharge& operator=(const ResponseCharge&) = delete;
  ~ResponseCharge() { set_bytes(0); }

  void set_bytes(size_t byte_count) {
    usage_->pending_response_bytes += byte_count - std::exchange(byte_count_, byte_count);
  }
  // Returns Error(overloaded) if the party's other responses have reached the limit.
  std::optional<Error> find_limit_error() const;

 private:
  const std::shared_ptr<CallerUsage> usage_;
  size_t byte_count_ = 0;
};

}  // namespace lemark
