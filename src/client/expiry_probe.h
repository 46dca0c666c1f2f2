#pragma once

#include "client/connections.h"

namespace lemark {

// Asks the voters whether a created_at precedes the duplicate window. Unlike ExpiryHorizon, it needs no entry
// of this client, and it reads no archive. Methods run on the executor's thread.
class ExpiryProbe {
 public:
  // `on_expired` gets a created_at once two replicas, or the only voter, have reported it as too old.
  ExpiryProbe(Connections& connections, std::function<void(Timestamp)> on_expired)
      : connections_(connections), on_expired_(std::move(on_expired)) {}

  // Returns true if `created_at` is too old by this host's clock and duplicate window, which prove nothing.
  bool is_candidate(Timestamp created_at) const;
  // Does nothing for a short interval after the start of a probe that has not confirmed an expiry.
  void start_probe(Timestamp created_at, TimePoint now);

 private:
  Connections& connections_;
  const std::function<void(Timestamp)> on_expired_;
  TimePoint next_probe_time_;
};

}  // namespace lemark
