#pragma once

#include <map>

#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "snapshot/snapshot_store.h"
#include "snapshot_replication/snapshotter.h"
#include "wire/messages.h"

namespace lemark {

// Announces this replica's certified snapshot, and serves its pieces to peers that catch up or repair.
class SnapshotSender : public Component {
 public:
  SnapshotSender(Runtime& runtime, Messenger& messenger, Snapshotter& snapshotter)
      : Component(runtime), messenger_(messenger), snapshotter_(snapshotter) {}

  void handle_message(const Cause& cause, const SnapshotRequest& message);
  void handle_message(const Cause& cause, const ChunkRequest& message);
  void handle_tick() override;

 private:
  // Keeps the pieces of one snapshot on disk while a peer reads them.
  struct Lease {
    uint64_t download_id = 0;
    CertifiedSnapshot certified;
    Duration last_request_time{};
  };

  void read_chunk(ReplicaId peer, const ChunkRequest& request);

  Messenger& messenger_;
  Snapshotter& snapshotter_;

  std::map<ReplicaId, Lease> leases_;
  std::array<size_t, max_replica_count> running_read_counts_{};
  Duration next_announcement_time_{};
};

}  // namespace lemark
