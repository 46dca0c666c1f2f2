#pragma once

#include "protocol/configuration_chain.h"
#include "protocol/durable_signer.h"
#include "protocol/leader_monitor.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// Exchanges configurations with the peers, and saves and announces the latest.
class ConfigurationExchange : public Component {
 public:
  ConfigurationExchange(Runtime& runtime, ConfigurationChain& configurations, Messenger& messenger,
                        LeaderMonitor& leader_monitor, DurableSigner& signer)
      : Component(runtime),
        configurations_(configurations),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        signer_(signer) {}

  void handle_message(const Cause& cause, const ConfigurationRequest& message);
  void handle_message(const Cause& cause, const ConfigurationReply& message);
  // A replica that has missed a change does not know the new voters, who may be the only ones that run.
  void handle_unauthenticated_message(const SharedBytes& message);
  // Sends a page of links, if there is one from `first_number` on.
  void send_links(ReplicaId peer, uint64_t first_number);

  void handle_tick() override;
  // Saves a new history and passes its peers and clients to the environment.
  void make_progress() override;

 private:
  // Returns false if `message` does not continue the history. Throws an Error if a link is invalid.
  bool adopt_links(const ConfigurationReply& message);

  ConfigurationChain& configurations_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
  DurableSigner& signer_;

  std::optional<uint64_t> announced_number_;
  Duration next_poll_time_{};
  Duration next_unauthenticated_time_{};
};

}  // namespace lemark
