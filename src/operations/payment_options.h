#pragma once

// What a member can ask of the liquidity queue (docs/execution.md, "The queue").

#include <optional>
#include <tuple>

#include "common/types.h"
#include "crypto/hash.h"

namespace lemark {

// The first rules_version with open payments.
constexpr uint32_t queue_rules_version = 2;

enum class PaymentMode : uint8_t {
  queue = 1,  // Waits for funds instead of being rejected with AM04.
};

// The lowest value is first in a queue.
enum class Priority : uint8_t { urgent = 0, high = 1, normal = 2 };

// A transfer without options settles at once or not at all.
struct PaymentOptions {
  PaymentMode mode = PaymentMode::queue;
  Priority priority = Priority::normal;

  bool operator==(const PaymentOptions&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.mode, self.priority); }
};

// The state of a payment that has an opening event and no final leaf.
enum class PaymentState : uint8_t {
  queued = 1,
  paused = 2,      // After a disaster recovery, it cannot settle until its member sends resume_payments.
  cancelling = 3,  // It can no longer settle, and its final leaf follows.
};

// The payload of amend_payment. That of cancel_payment is only the digest.
struct Amendment {
  Digest transfer_digest{};
  std::optional<Priority> priority;
  std::optional<Timestamp> expires_at;

  static auto tie_fields(auto& self) {
    return std::tie(self.transfer_digest, self.priority, self.expires_at);
  }
};

// Throws Error(invalid_argument) for an unknown value.
void validate_priority(Priority priority);

}  // namespace lemark
