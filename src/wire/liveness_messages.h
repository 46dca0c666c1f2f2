#pragma once

// The peer messages that tell slow replicas from failed or bad ones. They never affect safety.

#include <string_view>
#include <tuple>

#include "common/bytes.h"
#include "common/types.h"
#include "receipt/format_version.h"

namespace lemark {

// The state of the sender's disks, repeated while it differs from the default.
struct StorageNotice {
  static constexpr std::string_view name = "storage_notice";
  static constexpr FormatVersion min_version = format_version_4;
  uint32_t sync_duration_milliseconds =
      0;                        // Of its longest recent sync, if that exceeds a heartbeat interval.
  bool is_saving_vote = false;  // Set only along with a sync duration.
  bool is_full = false;         // It stores only the frames that a commit needs.
  bool is_recovering = false;   // It co-signs nothing.
  bool is_backfilling = false;  // It is a learner whose history may lack entries.

  bool operator==(const StorageNotice&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.sync_duration_milliseconds, self.is_saving_vote, self.is_full, self.is_recovering,
                    self.is_backfilling);
  }
};

// Repeated while the sender's signer state is unconfirmed, since every quorum with it needs one more voter.
struct SignerNotice {
  static constexpr std::string_view name = "signer_notice";
  static constexpr FormatVersion min_version = format_version_5;
  bool is_unconfirmed = false;

  static auto tie_fields(auto& self) { return std::tie(self.is_unconfirmed); }
};

// A follower sends two of these to all peers at once, the second with padding in `tail`. The time between
// them shows how fast its frames would arrive.
struct BroadcastProbe {
  static constexpr std::string_view name = "broadcast_probe";
  static constexpr FormatVersion min_version = format_version_4;
  uint64_t nonce = 0;
  SharedBytes tail;

  static auto tie_fields(auto& self) { return std::tie(self.nonce, self.tail); }
};

// A NonceRequest that a follower passes on to the leader.
struct ForwardedNonce {
  static constexpr std::string_view name = "forwarded_nonce";
  static constexpr FormatVersion min_version = format_version_4;
  ReplicaId requester = 0;
  uint64_t nonce = 0;

  static auto tie_fields(auto& self) { return std::tie(self.requester, self.nonce); }
};

}  // namespace lemark
