#pragma once

#include "receipt/configuration_history.h"
#include "receipt/leaf.h"

namespace lemark {

// The index of the entry after which configuration `number` of `history` applies. Takes constant time.
LogIndex find_configuration_start(const ConfigurationHistory& history, uint64_t number);
// The number of configurations from that of entry `index` through the latest. `history` has no gap.
uint64_t count_configurations_since(const ConfigurationHistory& history, LogIndex index);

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

  // Returns the configuration that the salt of `body` names, or nullptr if the history omits it. `executing`,
  // that of its leaf, must have configuration_count_rules_version.
  const Configuration* find_opening_configuration(const TransferBody& body,
                                                  const Configuration& executing) const;

  // Before that, a final leaf does not show that its payment has waited in the queue. Returns the
  // configurations before `executing` under which a payment with `created_at` can have opened, with nullptr
  // for each omitted one.
  std::vector<const Configuration*> list_opening_configurations(const Configuration& executing,
                                                                Timestamp created_at) const;

 private:
  // `configuration` applies after the entry with `index` and `ledger_time`.
  struct Start {
    const Configuration* configuration = nullptr;
    LogIndex index = 0;
    Timestamp ledger_time = 0;  // UINT64_MAX for a recovery, whose link has no ledger time.
  };

  std::vector<Start> starts_;  // In order of their numbers.
};

}  // namespace lemark
