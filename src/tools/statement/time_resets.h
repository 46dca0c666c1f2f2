#pragma once

#include <vector>

#include "receipt/configuration_history.h"

namespace lemark {

// The resets of ledger time that a history holds. Ledger time falls at no other entry.
class TimeResets {
 public:
  explicit TimeResets(const ConfigurationHistory& history);

  // Returns the lowest ledger time that an entry after `index` can have, if the entry at `index` has
  // `ledger_time`. It is below `ledger_time` only if a reset has corrected that time.
  Timestamp get_corrected_time(LogIndex index, Timestamp ledger_time) const;

 private:
  struct Reset {
    LogIndex index = 0;
    Timestamp time = 0;
  };

  std::vector<Reset> resets_;
};

}  // namespace lemark
