#pragma once

// Trace events. One event is one rule of spec/lemark.m with its arguments and the state after it.

#include <array>
#include <cstdint>
#include <cstring>
#include <functional>
#include <string>

#include "common/types.h"
#include "crypto/hash.h"
#include "trace/steps.h"

namespace lemark {

constexpr size_t max_event_argument_count = 12;

enum class Role : uint8_t { follower, candidate, leader };

// Identifies an event within one replica's trace. Each peer message carries the stamp of its
// sender's latest event.
struct Stamp {
  uint64_t incarnation = 0;  // Random for each process start.
  uint64_t sequence = 0;     // From 1 in each incarnation, without gaps.
  uint64_t lamport_time = 0;

  static auto tie_fields(auto& self) { return std::tie(self.incarnation, self.sequence, self.lamport_time); }
};

// The peer message that a step consumes. `sender` is no_replica if there is none.
struct Cause {
  ReplicaId sender = no_replica;
  Stamp stamp;

  static auto tie_fields(auto& self) { return std::tie(self.sender, self.stamp); }
};

struct StateSummary {
  Term term = 0;
  Role role = Role::follower;
  ReplicaId vote = no_replica;
  LogIndex last_index = 0;
  LogIndex durable_index = 0;
  LogIndex commit_index = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.term, self.role, self.vote, self.last_index, self.durable_index, self.commit_index);
  }
};

struct TraceEvent {
  Step step{};
  uint8_t argument_count = 0;
  // The rule's ruleset parameters after `self`, in order. A ReplicaSet is a bit mask, an enum is its
  // ordinal, and a root is to_trace_root of the digest.
  std::array<uint64_t, max_event_argument_count> arguments{};
  StateSummary state;
  Stamp stamp;
  Cause cause;

  static auto tie_fields(auto& self) {
    return std::tie(self.step, self.argument_count, self.arguments, self.state, self.stamp, self.cause);
  }
};

inline uint64_t to_trace_root(const Digest& root) {
  uint64_t prefix = 0;
  std::memcpy(&prefix, root.data(), sizeof prefix);
  return prefix;
}

// What a save of the signer state stores, so that every event before the save is durable with it.
struct PendingBackup {
  Bytes content;
  size_t ring_bytes = 0;  // The size of the RecordRing that keeps the backups, or 0 if the sink needs none.
  // If set, the thread of the save calls it first.
  std::function<void()> sync_trace;
};

class TraceSink {
 public:
  virtual ~TraceSink() = default;
  // Called before any effect of the step leaves the replica. On return, the event survives a kill.
  virtual void record_event(const TraceEvent& event) = 0;
  // Returns why `event` would be an illegal next step, or "". It records nothing.
  virtual std::string describe_illegal_step(const TraceEvent& /*event*/) { return {}; }
  // Called before a message to a peer leaves.
  virtual void prepare_send() {}
  // Called when a save captures the signer state. The results must be stored in the order of the calls.
  virtual PendingBackup prepare_backup() { return {}; }
  // Any thread may call the result, unless it is empty. That makes the events so far durable.
  virtual std::function<void()> prepare_sync() { return {}; }
};

}  // namespace lemark
