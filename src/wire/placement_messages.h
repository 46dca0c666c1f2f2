#pragma once

// The peer messages that select the leader's location. They never affect safety.

#include <string_view>
#include <tuple>
#include <vector>

#include "common/types.h"
#include "receipt/format_version.h"

namespace lemark {

struct LinkMeasurement {
  ReplicaId peer = 0;
  uint32_t min_round_trip_microseconds = 0;
  uint32_t queueing_delay_microseconds = 0;  // The mean excess of the latest round trips over the minimum.

  static auto tie_fields(auto& self) {
    return std::tie(self.peer, self.min_round_trip_microseconds, self.queueing_delay_microseconds);
  }
};

struct LinkReport {
  bool can_lead = false;
  uint32_t sync_delay_microseconds = 0;   // The mean age of its syncs in progress.
  uint32_t timer_delay_microseconds = 0;  // How late its timers run, on average.
  std::vector<LinkMeasurement> links;     // To the peers that respond.

  static auto tie_fields(auto& self) {
    return std::tie(self.can_lead, self.sync_delay_microseconds, self.timer_delay_microseconds, self.links);
  }
};

struct LinkProbe {
  static constexpr std::string_view name = "link_probe";
  uint64_t nonce = 0;  // Unpredictable, so that no peer can reply early.
  LinkReport report;

  static auto tie_fields(auto& self) { return std::tie(self.nonce, self.report); }
};

struct LinkProbeReply {
  static constexpr std::string_view name = "link_probe_reply";
  uint64_t nonce = 0;

  static auto tie_fields(auto& self) { return std::tie(self.nonce); }
};

// To the leader. See liveness/execution_speed_monitor.h.
struct ExecutionSpeedNotice {
  static constexpr std::string_view name = "execution_speed_notice";
  static constexpr FormatVersion min_version = format_version_5;
  uint32_t nanoseconds_per_entry = 0;

  static auto tie_fields(auto& self) { return std::tie(self.nanoseconds_per_entry); }
};

enum class HandoverReason : uint8_t {
  operator_request,
  slow_leader,
  placement,
  uncorroborated_placement,  // The gain depends on the reports of one replica.
};

// The leader of `term` has started a handover to `successor`.
struct HandoverNotice {
  static constexpr std::string_view name = "handover_notice";
  Term term = 0;
  ReplicaId successor = no_replica;
  HandoverReason reason = HandoverReason::placement;

  static auto tie_fields(auto& self) { return std::tie(self.term, self.successor, self.reason); }
};

}  // namespace lemark
