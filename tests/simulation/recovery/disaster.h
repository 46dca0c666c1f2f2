#pragma once

#include "common/temporary_directory.h"
#include "receipt/recovery.h"
#include "recovery/source_replay.h"
#include "simulation/cluster.h"

namespace lemark::simulation {

// The loss of a cluster, and its recovery on new replicas. The production audit and salvage read real files,
// so the simulated disks are copied to a temporary directory. Failures throw SimulationFailure.
class Disaster {
 public:
  // Cuts the power of `cluster`, which must outlive this object and never run again.
  explicit Disaster(SimulatedCluster& cluster);

  // Salvages the disks of `survivors`, and has the governors sign. Returns false if they hold no entry.
  bool prepare_recovery(ReplicaSet survivors, bool uses_archives, size_t new_replica_count,
                        bool starts_at_genesis = false);
  // Whether the prepared ledger has an entry before its snapshot that no survivor and no archive has.
  bool has_lost_history() const { return has_lost_history_; }
  // Starts the new replicas, of which the first `copy_count` get the salvaged data directory.
  std::unique_ptr<SimulatedCluster> start_cluster(size_t copy_count) const;
  Recovery get_recovery() const { return list_recoveries(history_).back(); }

  // Checks what clients had seen against `recovered`, which audit_ledger has read: nothing that a survivor
  // co-signed is lost, and the history revokes the receipt, cursor and ID of everything that is.
  void check_lost_entries(SimulatedCluster& recovered) const;
  // With lost history: `recovered` commits, keeps what a survivor co-signed, and each replica serves every
  // such receipt that the proposal does not list as unavailable. No resubmitted transfer settles twice.
  void check_partial_history(SimulatedCluster& recovered) const;
  // Submits the earlier batches again, as members do, and checks that none executes twice.
  void resubmit_batches(SimulatedCluster& recovered) const;
  // The audit of the old and the new disks must find no fork, and name no replica.
  void check_audit(SimulatedCluster& recovered) const;

  // Copies the data directories to the real file system, for the lifetime of this object.
  std::vector<std::filesystem::path> export_disks(SimulatedCluster& cluster, ReplicaSet replicas) const;

 private:
  // Returns the data directories of `replicas`.
  std::vector<std::filesystem::path> export_archives(SimulatedCluster& cluster) const;

  SimulatedCluster& cluster_;
  TemporaryDirectory directory_;
  ConfigurationHistory history_;
  std::optional<RecoveryBase> base_;
  bool has_lost_history_ = false;
  LogIndex required_index_ = 0;  // The highest receipted index that an intact survivor has co-signed.
};

}  // namespace lemark::simulation
