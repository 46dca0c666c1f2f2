#pragma once

#include <map>
#include <mutex>

#include "receipt/configuration_history.h"

namespace lemark {

// When the BICs of each institution last changed their meaning. Reading that takes time linear in the
// history, so a gateway shares one object among its requests. Thread-safe.
class BicChanges {
 public:
  // False if every transfer with `created_at` has executed under the latest BICs of `institution_bic`.
  bool may_precede_change(const std::shared_ptr<const ConfigurationHistory>& history,
                          std::string_view institution_bic, Timestamp created_at);

 private:
  std::mutex mutex_;
  std::shared_ptr<const ConfigurationHistory> history_;
  std::map<std::string, Timestamp, std::less<>> change_times_;  // Of history_.
};

}  // namespace lemark
