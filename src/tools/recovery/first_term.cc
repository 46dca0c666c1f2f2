#include "tools/recovery/first_term.h"

#include "tools/audit/discarded_entries.h"

namespace lemark {
namespace {

constexpr size_t order_count = 4096;

// Visits every order before it repeats one.
void select_next_order(Configuration& configuration) {
  if (std::ranges::next_permutation(configuration.replicas, {}, &ReplicaRecord::id).found) return;
  std::ranges::next_permutation(configuration.members, {}, &MemberRecord::name);
}

}  // namespace

void raise_first_term(const ConfigurationHistory& known_configurations, const ConfigurationHistory& salvaged,
                      Proposal& proposal, const WarningHandler& report_warning) {
  const std::vector<Recovery> recoveries = list_recoveries(known_configurations);
  if (count_common_recoveries(known_configurations, salvaged) == recoveries.size()) return;
  const Term min_term = recoveries.back().get_base_term() + min_term_gap;
  const auto compute_base_term = [&](const Configuration& configuration) {
    return make_recovery({{}, configuration, proposal.recovery}).get_base_term();
  };
  if (compute_base_term(proposal.configuration) >= min_term) return;
  // The lowest sufficient term leaves the most for a recovery that discards this one.
  std::optional<Term> selected_term;
  Configuration candidate = proposal.configuration;
  for (size_t count = 0; count < order_count; ++count) {
    select_next_order(candidate);
    const Term term = compute_base_term(candidate);
    if (term < min_term || (selected_term && term >= *selected_term)) continue;
    selected_term = term;
    proposal.configuration = candidate;
  }
  if (!selected_term) {
    report_warning(
        fmt::format("the new replicas begin below term {}, so transaction IDs of the discarded recovery are "
                    "`unknown` until the ledger passes their index",
                    min_term));
  }
}

}  // namespace lemark
