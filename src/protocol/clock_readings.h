#pragma once

#include "ledger/ledger.h"
#include "protocol/durable_signer.h"

namespace lemark {

// Proves that the clocks of a majority had reached a frame's time. A follower whose own clock is behind would
// otherwise hold back a jump until it commits, which it never does if the replicas with those clocks fail.
//
// A reading is bound to a term and a configuration, so none survives a reset of ledger time.
class ClockReadings {
 public:
  ClockReadings(Runtime& runtime, const Ledger& ledger, const Consensus& consensus, Messenger& messenger,
                const DurableSigner& signer)
      : runtime_(runtime), ledger_(ledger), consensus_(consensus), messenger_(messenger), signer_(signer) {}

  // Call it before each message that tells a leader or a candidate this replica's wall time. It sends a
  // reading unless `peer` has a recent one.
  void send_reading(ReplicaId peer);
  void handle_message(const Cause& cause, const ClockReport& message);

  // Returns the readings for the leader's next frame. They are empty unless `frame_time` exceeds ledger time
  // by max_clock_skew, and a majority's readings support it.
  std::vector<ClockReading> collect_readings(Timestamp frame_time) const;
  // Returns the time that the readings of `frame`, which follows the ledger's last one, prove, or 0.
  Timestamp verify_readings(const FrameContent& frame) const;

 private:
  struct Recipient {
    ReplicaId peer = no_replica;
    Term term = 0;
    uint64_t configuration_number = 0;

    bool operator==(const Recipient&) const = default;
  };

  ClockReading sign_reading() const;
  bool is_reading_valid(const ClockReading& reading, Term term) const;

  Runtime& runtime_;
  const Ledger& ledger_;
  const Consensus& consensus_;
  Messenger& messenger_;
  const DurableSigner& signer_;

  Recipient last_recipient_;
  Timestamp last_sent_time_ = 0;
  std::array<ClockReading, max_replica_count> peer_readings_{};  // Not verified.
};

}  // namespace lemark
