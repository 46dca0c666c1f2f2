#pragma once

#include <deque>

#include "consensus/consensus.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"

namespace lemark {

// Measures how far the commit is behind the highest index that is in the log or has a certificate.
class CommitLag : public Component {
 public:
  CommitLag(Runtime& runtime, const Consensus& consensus, ProtocolLog& log)
      : Component(runtime), consensus_(consensus), log_(log) {}

  uint64_t get_entry_count() const;
  // For how long the replica has known of the first entry that it has not committed.
  Duration get_duration() const;

  void handle_tick() override;

 private:
  struct Sample {
    LogIndex known_index = 0;
    Duration time{};
  };

  LogIndex get_known_index() const;

  const Consensus& consensus_;
  ProtocolLog& log_;

  std::deque<Sample> samples_;
};

}  // namespace lemark
