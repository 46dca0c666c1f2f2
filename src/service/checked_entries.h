#pragma once

#include "history/history.h"
#include "receipt/configuration_history.h"

namespace lemark {

// Returns the latest ledger time in `range` at which a checked transfer may have got an entry. Its reference
// was retained from that time (BatchCondition). It reads `history`, so it belongs on JobQueue::history.
std::optional<Timestamp> find_latest_checked_time(const History& history,
                                                  const ConfigurationHistory& configurations,
                                                  TimeRange range);

}  // namespace lemark
