#pragma once

#include "receipt/configuration_history.h"
#include "receipt/leaf.h"

namespace lemark {

// The ledger times of the frames after a governance entry, which no link states.
struct ChangeTimes {
  // Of the next frame, or 0 before format version 4. After a reset, a correct leader gives it confirmed_time,
  // and no leader can give it less.
  Timestamp next_time = 0;
  // Of the last frame before that of the configuration entry, or 0 if there is none between them.
  Timestamp last_pending_time = 0;
  bool has_version_5 = false;  // Of the governance entry's frame.
};

// The duplicate windows and resets of ledger time so far, from which follows what the ledger retained at any
// committed entry.
class WindowHistory {
 public:
  // Reads the links of the committed `history` that it lacks. Throws an Error if one is malformed.
  void update_from(const ConfigurationHistory& history);
  Timestamp get_max_window_length() const { return max_length_; }
  // True if `created_at` is within the window of the transfer `use`, and had not expired when that executed.
  // No later entry changes the result, so neither `committed` nor `expired` ever changes. It requires that
  // find_undated_change returns nothing.
  bool is_conflicting_use(const Leaf& use, Timestamp created_at) const;
  // Returns the index of a governance entry that lengthened the window or reset ledger time, if
  // is_conflicting_use depends on its ChangeTimes.
  std::optional<LogIndex> find_undated_change(const Leaf& use, Timestamp created_at) const;
  void set_change_times(LogIndex governance_index, ChangeTimes times);

 private:
  struct Change {
    LogIndex index = 0;
    std::optional<Timestamp> ledger_time;  // Unknown for a disaster recovery.
    std::optional<Timestamp> reset_time;
    Timestamp window_length = 0;  // After the change.
    std::optional<ChangeTimes> times;
  };

  std::vector<Change> changes_;  // By configuration number.
  Timestamp max_length_ = 0;
};

}  // namespace lemark
