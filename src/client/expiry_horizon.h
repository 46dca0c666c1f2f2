#pragma once

#include "client/receipt.h"
#include "common/clock.h"

namespace lemark {

// Decides whether a created_at is too old to execute. The host's clock can be wrong, and its duplicate window
// outdated, so a receipt must prove it too. Not thread-safe.
class ExpiryHorizon {
 public:
  // `receipt` is that of an entry which this client has just created.
  void record_receipt(const Receipt& receipt) {
    ledger_time_ = receipt.get_leaf().ledger_time;
    configuration_number_ = receipt.get_range().configuration->number;
  }

  // `configuration` is the latest known one. A change can have reset ledger time since an earlier receipt.
  bool has_expired(Timestamp created_at, const Configuration& configuration) const {
    const Timestamp time = std::min(ledger_time_, get_current_timestamp());
    const Duration window = std::chrono::seconds(configuration.duplicate_window_seconds);
    return configuration.number == configuration_number_ && created_at < time &&
           std::cmp_greater(time - created_at, window.count());
  }

 private:
  Timestamp ledger_time_ = 0;
  uint64_t configuration_number_ = 0;
};

}  // namespace lemark
