#pragma once

#include "protocol/messenger.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"

namespace lemark {

// A replica's snapshot differs from the one that a majority has signed if its memory is corrupt, or if that
// majority is on the other side of a fork. The signatures name no root, so they cannot show which. The
// replica therefore sends its peers a certificate, with which those of another side prove the fork.
class SnapshotMismatch {
 public:
  SnapshotMismatch(Runtime& runtime, Messenger& messenger) : runtime_(runtime), messenger_(messenger) {}

  // `certificate` has committed the snapshot point at `index` here. Only the first call has an effect.
  void report_mismatch(LogIndex index, SharedCertificate certificate);
  // Throws MemoryCorruption if a mismatch has no fork proof after the timeout.
  void handle_tick();

 private:
  Runtime& runtime_;
  Messenger& messenger_;
  LogIndex index_ = 0;
  SharedCertificate certificate_;  // Null without a mismatch.
  Duration deadline_{};
  Duration next_notice_time_{};
};

}  // namespace lemark
