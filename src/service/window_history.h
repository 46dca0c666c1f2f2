#pragma once

#include "receipt/configuration_history.h"
#include "receipt/leaf.h"

namespace lemark {

// The duplicate windows and resets of ledger time so far, from which follows what the ledger retained at any
// committed entry.
class WindowHistory {
 public:
  // Reads the links of the committed `history` that it lacks. Throws an Error if one is malformed.
  void update_from(const ConfigurationHistory& history);
  Timestamp get_max_window_length() const { return max_length_; }
  // True if `created_at` is within the window of the transfer `use`, and had not expired when that executed.
  // No later entry changes the result, so neither `committed` nor `expired` ever changes.
  bool is_conflicting_use(const Leaf& use, Timestamp created_at) const;

 private:
  struct Change {
    LogIndex index = 0;
    std::optional<Timestamp> ledger_time;  // Unknown for a disaster recovery.
    std::optional<Timestamp> reset_time;
    Timestamp window_length = 0;  // After the change.
  };

  std::vector<Change> changes_;  // By configuration number.
  Timestamp max_length_ = 0;
};

}  // namespace lemark
