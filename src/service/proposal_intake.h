#pragma once

#include "maintenance/history_queries.h"
#include "pipeline/governance.h"

namespace lemark {

// Passes governors' proposals to Governance. Before a TimeReset, it checks that no transfer which has
// executed or expired could execute afterwards.
class ProposalIntake {
 public:
  ProposalIntake(Runtime& runtime, const Ledger& ledger, const Consensus& consensus,
                 const Leadership& leadership, Governance& governance, HistoryQueries& history_queries)
      : runtime_(runtime),
        ledger_(ledger),
        consensus_(consensus),
        leadership_(leadership),
        governance_(governance),
        history_queries_(history_queries) {}

  void submit_proposal(const SignedProposal& signed_proposal, const Callback<std::string>& callback);

 private:
  // `forgotten_time` is the latest created_at from the reset's time on whose reference is no longer retained.
  void check_time_reset(const TimeReset& reset, std::optional<Timestamp> forgotten_time) const;

  Runtime& runtime_;
  const Ledger& ledger_;
  const Consensus& consensus_;
  const Leadership& leadership_;
  Governance& governance_;
  HistoryQueries& history_queries_;
};

}  // namespace lemark
