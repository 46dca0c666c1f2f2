#pragma once

#include <functional>
#include <vector>

#include "receipt/configuration_history.h"

namespace lemark {

// The resets of ledger time that a history holds. Ledger time falls at no other entry.
class TimeResets {
 public:
  explicit TimeResets(const ConfigurationHistory& history);

  // A reset can execute before the time that it names. `find_next_time` returns the ledger time of the
  // caller's first entry after an index, which replaces that time if it is earlier.
  void lower_times(const std::function<std::optional<Timestamp>(LogIndex)>& find_next_time);
  // Returns `ledger_time`, which is that of the entry at `index`, or the earlier time of a later reset.
  Timestamp get_corrected_time(LogIndex index, Timestamp ledger_time) const;

 private:
  struct Reset {
    LogIndex index = 0;
    Timestamp time = 0;
  };

  std::vector<Reset> resets_;
};

}  // namespace lemark
