#pragma once

#include "api/requests.h"
#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "pipeline/proposer.h"
#include "protocol/leadership.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"

namespace lemark {

// The leader's side of a configuration change: it appends the governance entry, and the configuration entry
// once the first has committed. Any later leader finishes a change that it finds in its log.
class Governance : public Component {
 public:
  Governance(Runtime& runtime, const Ledger& ledger, const Consensus& consensus, ProtocolLog& log,
             Leadership& leadership, Proposer& proposer)
      : Component(runtime),
        ledger_(ledger),
        consensus_(consensus),
        log_(log),
        leadership_(leadership),
        proposer_(proposer) {}

  // The callback gets the link once the new configuration is committed, or an empty one once a suspended
  // member's freeze is. `overloaded` means that the change must wait, and says for what.
  void submit_proposal(const SignedProposal& signed_proposal, Callback<std::string> callback);
  // Whether the proposal has an effect on this replica's state, and passes the checks that depend on that
  // alone.
  bool is_proposal_valid(const SignedProposal& signed_proposal) const;

  void make_progress() override;

 private:
  struct Request {
    Proposal proposal;
    Callback<std::string> callback;
    std::optional<PublicKey> frozen_key;  // Of a suspended member's freeze.
  };

  void validate_change(const SignedProposal& signed_proposal) const;
  void check_readiness(const Configuration& next) const;
  void record_frozen_key(const MemberRecord& member, const SignedProposal& signed_proposal,
                         const Callback<std::string>& callback);
  void append_configuration_entry(const PendingChange& pending);
  void answer_request();
  void hand_over_if_demoted();

  const Ledger& ledger_;
  const Consensus& consensus_;
  ProtocolLog& log_;
  Leadership& leadership_;
  Proposer& proposer_;

  std::optional<Request> request_;
};

}  // namespace lemark
