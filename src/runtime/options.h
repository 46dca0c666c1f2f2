#pragma once

#include <filesystem>

#include "history/options.h"
#include "receipt/configuration.h"
#include "receipt/configuration_history.h"
#include "runtime/snapshot_options.h"
#include "storage/log_store.h"

namespace lemark {

// The routes of frames. With sites of 3, 2 and 2 replicas, a leader in the first sends 6 or 3 copies.
// Fewer copies raise the throughput that the leader's uplink allows, and each relay on the way to a majority
// adds latency (journal/replication-topology.md).
enum class Topology : uint8_t {
  direct,       // The leader sends to every follower.
  site_relays,  // One relay in each site sends to the other followers there.
  adaptive,     // direct while the leader's uplink has room, and otherwise site_relays.
};

struct ReplicaOptions {
  ReplicaId id = 0;
  Configuration genesis;
  // Later configurations. A replica that is not in genesis needs at least the one that added it.
  std::optional<ConfigurationHistory> configuration_history;
  std::filesystem::path data_directory;
  std::filesystem::path signer_directory;
  LogStoreOptions log;
  SnapshotOptions snapshots;
  HistoryOptions history;

  Duration heartbeat_interval = std::chrono::milliseconds(40);
  // A follower stands for election after 0.75 to 1.5 times this long without its leader.
  Duration election_timeout = std::chrono::milliseconds(300);
  // The batching interval of an idle ledger. See BatchingInterval.
  Duration checkpoint_interval = std::chrono::milliseconds(3);
  // The batching interval grows by a millisecond for this many batches per second.
  uint64_t batch_rate_per_interval_millisecond = 50'000;
  // A read that no majority confirms within this time fails with `unavailable`.
  Duration read_timeout = std::chrono::seconds(2);

  // A frame is closed at this many uncompressed bytes, or earlier if the pipeline is free.
  size_t frame_target_bytes = size_t{512} << 10;
  // The leaves and receipts of fewer transfers are built on the replica thread, which costs less than a job.
  size_t min_job_transfer_count = 24;
  // Committed frames stay in memory up to this size, for lagging peers and recent receipts.
  size_t frame_cache_bytes = size_t{96} << 20;
  // The leader stops appending at this many uncommitted entries. The origins' windows usually keep it lower.
  uint64_t max_uncommitted_entry_count = 64'000;
  // It also stops at this much memory of uncommitted frames. Followers accept a small multiple of it.
  uint64_t max_uncommitted_bytes = uint64_t{256} << 20;
  // A member whose waiting batches exceed this size gets `overloaded`.
  size_t max_member_queue_bytes = size_t{16} << 20;
  // Writes are refused while the data directory's file system has less space than this.
  uint64_t min_available_disk_bytes = uint64_t{512} << 20;
  Topology topology = Topology::adaptive;
  // With Topology::adaptive, the leader sends up to this much itself.
  uint64_t max_direct_bytes_per_second = 320'000'000;

  // An origin above this rate sends its blocks to every voter itself. Below it, blocks would be too small to
  // compress well.
  uint64_t min_sharing_bytes_per_second = 2'000'000;
  // Sends each block to one relay per site, which cuts the copies between sites from 4.6 to 2.9. It is off
  // because a slow relay delays its whole site. Turn it on if the links between sites are the limit
  // (journal/shared-blocks.md).
  bool relays_blocks = false;

  // For test programs only. A random order shows that no component depends on running before another.
  bool shuffles_components = false;

  // The origin that the signatures of the entry at `index` cover, by default those of a new entry.
  std::string_view get_origin(LogIndex index = UINT64_MAX) const {
    return configuration_history ? configuration_history->get_origin(index) : genesis.origin;
  }
};

}  // namespace lemark
