#pragma once

#include "replica/context.h"

namespace lemark {

// The longest configuration history that the replica has verified: from its options, its log or a peer.
//
// It can be ahead of the log. A lagging or new replica needs it to find its peers and to verify their
// certificates. It never decides a quorum: that is always the one of a checkpoint in the log.
class ConfigurationKeeper {
 public:
  // Throws unless the replica is in the latest configuration.
  explicit ConfigurationKeeper(ReplicaContext& context);

  const std::shared_ptr<const ConfigurationHistory>& get_history() const { return history_; }
  std::shared_ptr<const Configuration> get_latest() const { return {history_, &history_->get_latest()}; }
  bool has_replica(ReplicaId replica) const { return contains_replica(replicas_, replica); }

  // Asks `peer` for later configurations, at a limited rate.
  void request_history(ReplicaId peer);
  void handle_message(const Cause& cause, const ConfigurationRequest& message);
  void handle_message(const Cause& cause, const ConfigurationReply& message);
  // Adopts the ledger's history if it is longer.
  void follow_ledger();

  void handle_tick();
  // Saves a new history and passes its peers and clients to the environment.
  void make_progress();

 private:
  void adopt_history(std::shared_ptr<const ConfigurationHistory> history);
  void announce_configuration();
  void notify_removed_replicas();

  ReplicaContext& context_;
  std::shared_ptr<const ConfigurationHistory> history_;
  ReplicaSet replicas_ = 0;
  std::optional<uint64_t> announced_number_;
  // Replicas that the latest change removed. They stay connected until notice_deadline_, only to learn of it.
  std::vector<ReplicaRecord> removed_replicas_;
  Duration notice_deadline_{};
  Duration next_notice_time_{};
  Duration next_poll_time_{};
  std::array<Duration, max_replica_count> next_request_times_{};
};

// Where a replica saves its history. It is beside the key, so that it survives the loss of the data
// directory.
std::filesystem::path get_saved_history_path(const std::filesystem::path& signer_directory);
// Throws Error(invalid_argument), with the cause, unless the latest configuration has replica `id`.
const ReplicaRecord& get_current_replica(const ConfigurationHistory& history, ReplicaId id);
// The longer of options.configuration_history and the saved history.
ConfigurationHistory load_known_history(FileSystem& file_system, const ReplicaOptions& options);

}  // namespace lemark
