#pragma once

#include "receipt/configuration_history.h"
#include "receipt/leaf.h"

namespace lemark {

// A receipt can have the certificate of a later configuration than its entry, in which a BIC has passed to
// another member. This class finds the configuration under which a transfer has executed.
class EntryConfigurations {
 public:
  // `history` must outlive this object.
  explicit EntryConfigurations(const ConfigurationHistory& history);

  // Returns nullptr if the history, as that of a proof file, omits a configuration that can be the one.
  // `certifying_configuration` has certified the entry, so no later one can be.
  const Configuration* find_configuration(LogIndex index,
                                          const Configuration& certifying_configuration) const;
  // The same for the configuration whose BICs apply to the payload of the transfer `leaf`. For the final leaf
  // of a queued payment, it is that of the opening event.
  const Configuration* find_opening_configuration(const Leaf& leaf,
                                                  const Configuration& certifying_configuration) const;

 private:
  // In order of their numbers, each with the index of the entry after which it applies.
  std::vector<std::pair<LogIndex, const Configuration*>> starts_;
};

}  // namespace lemark
