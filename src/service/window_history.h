#pragma once

#include "history/history.h"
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
  // No later entry changes the result, so neither `committed` nor `expired` ever changes. It requires that
  // find_undated_change returns nothing.
  bool is_conflicting_use(const Leaf& use, Timestamp created_at) const;
  // Returns the index of a governance entry that lengthened the window, if is_conflicting_use depends on how
  // long the previous window lasted after it. No link states that.
  std::optional<LogIndex> find_undated_change(const Leaf& use, Timestamp created_at) const;
  // `time` is the result of read_last_pending_time for that entry.
  void set_last_pending_time(LogIndex governance_index, Timestamp time);

 private:
  struct Change {
    LogIndex index = 0;
    std::optional<Timestamp> ledger_time;  // Unknown for a disaster recovery.
    std::optional<Timestamp> reset_time;
    Timestamp window_length = 0;  // After the change.
    std::optional<Timestamp> last_pending_time;
  };

  std::vector<Change> changes_;  // By configuration number.
  Timestamp max_length_ = 0;
};

// Returns the ledger time of the last frame between that of the governance entry and that of its
// configuration entry, or 0 if there is none. It reads `history`, so it belongs on JobQueue::history.
Timestamp read_last_pending_time(const History& history, LogIndex governance_index);

}  // namespace lemark
