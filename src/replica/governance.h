#pragma once

#include "replica/context.h"

namespace lemark {

// The leader's side of a configuration change: it appends the governance entry, and the configuration entry
// once the first has committed. Any later leader finishes a change that it finds in its log.
class Governance {
 public:
  explicit Governance(ReplicaContext& context) : context_(context) {}

  // The callback gets the link once the new configuration is committed. `overloaded` means that the change
  // must wait, and says for what.
  void submit_proposal(const SignedProposal& signed_proposal, Callback<std::string> callback);
  // While this is true, the ledger accepts neither transfers nor snapshot entries.
  bool is_change_pending() const { return context_.ledger.get_configuration_state()->pending.has_value(); }

  void make_progress();

 private:
  struct Request {
    Configuration configuration;
    Callback<std::string> callback;
  };

  void check_readiness(const Configuration& next) const;
  void append_configuration_entry(const PendingChange& pending);
  void answer_request();
  void hand_over_if_demoted();

  ReplicaContext& context_;
  std::optional<Request> request_;
};

// The quorum of a checkpoint that the ledger has just executed.
Quorum get_ledger_quorum(const Ledger& ledger);

}  // namespace lemark
