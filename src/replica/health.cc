#include "replica/health.h"

namespace lemark {
namespace {

// In multiples of max_uncommitted_entry_count.
constexpr uint64_t max_healthy_lag_factor = 2;
constexpr Duration max_healthy_read_duration = std::chrono::seconds(2);
constexpr Duration max_healthy_sync_duration = std::chrono::seconds(3);

std::string describe_full_disk(const LogWriter& log_writer) {
  return fmt::format("the {} directory's disk is nearly full", log_writer.get_full_directory_name());
}

std::string describe_quorum_disks(const StorageStatus& storage) {
  std::string names;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (contains_replica(storage.needed_full_voters, replica)) names += " " + format_replica_name(replica);
  }
  if (!names.empty()) return "; every majority needs one of the nearly full disks of" + names;
  if (storage.quorum_sync_duration == Duration::zero()) return "";
  return fmt::format("; every majority needs a disk whose syncs take about {} ms",
                     storage.quorum_sync_duration / std::chrono::milliseconds(1));
}

}  // namespace

std::string describe_write_problem(const ReplicaComponents& components) {
  const Timestamp wall_time = components.runtime.environment.get_wall_time();
  if (const Timestamp horizon = components.ledger.get_retention_horizon(); horizon > wall_time) {
    return fmt::format(
        "ledger time is {} s ahead of this replica's clock, by which new transfers expire",
        Duration(std::max(components.ledger.get_time(), horizon) - wall_time) / std::chrono::seconds(1));
  }
  if (!components.log_writer.has_space_for_writes()) return describe_full_disk(components.log_writer);
  return "";
}

static std::string describe_replication_problem(const ReplicaComponents& components) {
  const Consensus& consensus = components.consensus;
  if (const auto& proof = components.fork_monitor.get_proof()) return describe_fork(*proof);
  if (components.log_writer.is_waiting_for_space()) return describe_full_disk(components.log_writer);
  // This comes early, since a hung read also causes several of the problems below.
  if (components.history_queries.is_blocked_by_hung_read() ||
      components.runtime.environment.get_read_stall_duration() > max_healthy_read_duration) {
    return "a read of the local disk has not returned";
  }
  if (components.signer.get_save_duration() > max_healthy_sync_duration)
    return "a sync of the signer directory or of the trace has not returned, so the replica cannot vote or "
           "co-sign";
  if (components.log_writer.get_stall_duration() > max_healthy_sync_duration)
    return "a write or sync of the log has not returned, so the replica cannot co-sign";
  if (const LogIndex index = components.snapshot_fetcher.get_target_index(); index != 0) {
    return fmt::format("fetching the snapshot at index {}", index);
  }
  if (!components.configurations.has_replica(components.runtime.get_self()))
    return "governors have removed this replica";
  if (const auto index = components.log_writer.get_required_snapshot_index()) {
    return fmt::format("the stored snapshot is unusable; waiting for a peer's snapshot at index {} or later",
                       *index);
  }
  if (consensus.is_signer_lost()) {
    return "the signer state is lost; waiting for the other replicas to certify this replica's nonce";
  }
  if (consensus.get_durable_id().index < consensus.get_resume_index()) {
    return fmt::format(
        "the log ends before index {}, from which the disaster recovery resumes; waiting for a peer that has "
        "it",
        consensus.get_resume_index());
  }
  if (consensus.is_recovering()) {
    return fmt::format(
        "the log ends at {}, before the co-signed checkpoint {}; waiting for a peer that has it",
        format_transaction_id(consensus.get_durable_id()),
        format_transaction_id(consensus.get_signer_state().mark));
  }
  if (consensus.is_signer_unconfirmed()) {
    return fmt::format(
        "the signer state is unconfirmed after a reboot; waiting for a majority of the voters other than "
        "this "
        "replica. If too few can run and no disk was restored, run: lemark replica confirm-state --replica "
        "{} "
        "--no-disk-was-restored",
        format_replica_name(consensus.get_self()));
  }
  // Such a replica stores no transfer, which causes the problems below.
  if (!components.log_writer.has_space_for_frames()) return describe_full_disk(components.log_writer);
  if (components.leader_monitor.get_leader() == no_replica) return "no leader is known";
  if (components.status.log.is_outdated(consensus.get_last_id())) {
    return fmt::format(
        "the log ends at format version {}; unless the replica is catching up, upgrade every replica to "
        "release 1.2.0 first, or all to this release",
        components.status.log.format_version);
  }
  if (!consensus.can_answer() || consensus.get_commit_id().term < consensus.get_term()) {
    return fmt::format("no checkpoint of term {} has committed here yet", consensus.get_term());
  }
  if (!components.survey.can_support_leader())
    return "waiting for the voters to report their last checkpoints, or for the log to reach them";
  // A replica that has just started has not known of its lag for long, but needs long to catch up.
  const uint64_t lag_entry_count = components.commit_lag.get_entry_count();
  if (components.commit_lag.get_duration() > components.runtime.options.read_timeout ||
      lag_entry_count / max_healthy_lag_factor > components.runtime.options.max_uncommitted_entry_count) {
    return fmt::format("the commit index is {} entries behind{}", lag_entry_count,
                       describe_quorum_disks(components.status.storage));
  }
  return "";
}

bool can_cosign_transfers(const ReplicaComponents& components) {
  return describe_replication_problem(components).empty() && components.log_writer.has_space_for_writes() &&
         !components.snapshotter.is_repairing() && components.replay_check.is_finished();
}

std::string describe_health_warning(const ReplicaComponents& components) {
  const uint64_t count = components.answer_steps.get_withheld_count();
  return count == 0 ? "" : fmt::format("answers withheld after a failed check: {}; see the log", count);
}

std::string describe_health_problem(const ReplicaComponents& components) {
  if (std::string problem = describe_replication_problem(components); !problem.empty()) return problem;
  if (std::string problem = describe_write_problem(components); !problem.empty()) return problem;
  if (components.snapshotter.is_repairing()) return "repairing the duplicate window from a peer";
  if (!components.replay_check.is_finished()) return "loading the duplicate window";
  if (std::string problem = components.history_indexer.describe_health_problem(); !problem.empty())
    return problem;
  const size_t unverified_count = components.history_verifier.get_unverified_count();
  return unverified_count == 0 ? "" : fmt::format("verifying {} segments of history", unverified_count);
}

}  // namespace lemark
