#pragma once

#include <functional>

#include "client/backoff.h"
#include "client/client.h"
#include "receipt/configuration_history.h"

namespace lemark {

// Blocking governance calls over the connections of `client`, retried until `timeout` elapses.
class GovernanceClient {
 public:
  GovernanceClient(Client& client, Duration timeout) : client_(client), timeout_(timeout) {}

  // Extends the client's history until a majority of its latest voters have answered with nothing newer.
  ConfigurationHistory fetch_configurations();
  // Extends it from `replica` alone. Returns true if that knows no later configuration.
  bool fetch_page(ReplicaId replica);

  // Returns once `step` is committed, at once if its configuration already is. Calls report_delay
  // with each new reason for waiting, such as a learner that has not caught up.
  void submit_proposal(const SignedProposal& step,
                       const std::function<void(std::string_view)>& report_delay = {});

 private:
  // Returns whether the answer has a link.
  bool call_submit(ReplicaId replica, const SignedProposal& step);
  // Throws if the history has another configuration with the number of `step`.
  bool is_applied(const SignedProposal& step) const;

  Client& client_;
  Duration timeout_;
  ReplicaSet responsive_replicas_ = 0;  // In the last fetch_configurations.
};

}  // namespace lemark
