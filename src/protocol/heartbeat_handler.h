#pragma once

#include "consensus/consensus.h"
#include "protocol/certifier.h"
#include "protocol/clock_readings.h"
#include "protocol/configuration_chain.h"
#include "protocol/election.h"
#include "protocol/leader_monitor.h"
#include "protocol/messenger.h"
#include "protocol/signature_checks.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// Follows the leader whose heartbeats hold a valid election, until it hands over.
class HeartbeatHandler {
 public:
  HeartbeatHandler(Runtime& runtime, Consensus& consensus, const ConfigurationChain& configurations,
                   Messenger& messenger, const SignatureChecks& signatures, LeaderMonitor& leader_monitor,
                   Certifier& certifier, Election& election, ClockReadings& clock_readings)
      : runtime_(runtime),
        consensus_(consensus),
        configurations_(configurations),
        messenger_(messenger),
        signatures_(signatures),
        leader_monitor_(leader_monitor),
        certifier_(certifier),
        election_(election),
        clock_readings_(clock_readings) {}

  void handle_message(const Cause& cause, const Heartbeat& message);
  void handle_message(const Cause& cause, const Handover& message);

 private:
  HeartbeatReply build_heartbeat_reply() const;

  Runtime& runtime_;
  Consensus& consensus_;
  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  const SignatureChecks& signatures_;
  LeaderMonitor& leader_monitor_;
  Certifier& certifier_;
  Election& election_;
  ClockReadings& clock_readings_;
};

}  // namespace lemark
