#include "tools/cluster/replacement.h"

#include "common/file.h"
#include "crypto/key_file.h"
#include "governance/configuration_editor.h"
#include "signer/signer.h"
#include "signer/stream_key.h"
#include "tools/cluster/local_cluster.h"
#include "tools/common/connect.h"
#include "tools/common/history_file.h"
#include "tools/governance/governance_client.h"
#include "tools/governance/proposal_file.h"

namespace lemark {
namespace {

// Returns the lowest unused ID, or else the one whose replica left first.
ReplicaId select_new_id(const ConfigurationHistory& history) {
  std::array<uint64_t, max_replica_count> end_numbers{};
  for (const Configuration* configuration : history.list_configurations()) {
    for (const ReplicaRecord& replica : configuration->replicas)
      end_numbers.at(replica.id) = configuration->number + 1;
  }
  const auto id = static_cast<ReplicaId>(std::ranges::min_element(end_numbers) - end_numbers.begin());
  if (history.get_latest().find_replica(id) != nullptr)
    throw_error(ErrorCode::invalid_argument, "all {} replica IDs are in use", max_replica_count);
  return id;
}

// Renames the files of an earlier replica with this ID, such as traces/r0 to traces/r0.1.
void set_aside_files(const ClusterDirectory& directory, ReplicaId id) {
  const std::string name = format_replica_name(id);
  const std::filesystem::path& root = directory.get_path();
  if (!std::filesystem::exists(root / "signers" / name)) return;
  LocalCluster(directory).stop_processes({name});
  int number = 1;
  while (std::filesystem::exists(root / "signers" / fmt::format("{}.{}", name, number))) ++number;
  for (const std::filesystem::path& path :
       {directory.get_config_path(name), directory.get_log_path(name), root / "data" / name,
        root / "traces" / name, root / "signers" / name}) {
    if (std::filesystem::exists(path))
      std::filesystem::rename(path, fmt::format("{}.{}", path.string(), number));
  }
}

ReplicaId allocate_id(const ClusterDirectory& directory, const ConfigurationHistory& history) {
  const ReplicaSet used_replicas = history.get_used_replicas();
  for (ReplicaId id = 0; id < max_replica_count; ++id) {
    if (!contains_replica(used_replicas, id) &&
        !std::filesystem::exists(directory.get_path() / "signers" / format_replica_name(id))) {
      return id;
    }
  }
  const ReplicaId id = select_new_id(history);
  set_aside_files(directory, id);
  return id;
}

ProposalFile propose_replacement(const ClusterDirectory& directory, const ConfigurationHistory& history,
                                 ReplicaId id) {
  const Configuration& base = history.get_latest();
  Configuration target = base;
  const ReplicaRecord predecessor = get_replica_record(target, id);
  remove_replica(target, id);
  target.replicas.push_back(directory.create_successor(base, predecessor, allocate_id(directory, history)));
  ProposalFile file = make_proposal_file(history, plan_proposals(base, target));
  for (const PartyRecord& governor : base.governors) {
    if (!std::filesystem::exists(directory.get_key_path(governor.name))) continue;
    const SigningKey key = load_signing_key(directory.get_key_path(governor.name));
    if (key.get_public_key() == governor.public_key) sign_proposal_file(file, governor.name, key);
  }
  verify_proposal_signatures(base, file.steps.front());
  return file;
}

}  // namespace

ReplicaId replace_replica(const ClusterDirectory& directory, ReplicaId id, Duration timeout) {
  const LocalCluster cluster(directory);
  const ConnectionOptions connection{.directory = directory.get_path()};
  const auto client = connect_client(connection, "operator");
  GovernanceClient governance(*client, timeout);
  const std::string name = format_replica_name(id);
  const std::filesystem::path proposal_path =
      directory.get_path() / "run" / fmt::format("replace-{}.toml", name);
  const ConfigurationHistory history = governance.fetch_configurations();
  if (!std::filesystem::exists(proposal_path)) {
    create_new_file(proposal_path, format_proposal_file(propose_replacement(directory, history, id)));
  }
  const ProposalFile file = load_proposal_file(history.get_genesis(), proposal_path);
  const ReplicaId new_id = file.steps.back().proposal.configuration.replicas.back().id;
  for (const SignedProposal& step : file.steps) {
    try {
      governance.submit_proposal(step);
    } catch (const Error& error) {
      // Another change has superseded the proposal, so a second call must write a new one.
      if (error.get_code() == ErrorCode::invalid_argument) std::filesystem::remove(proposal_path);
      throw;
    }
    save_history_file(*client->get_context().get_configurations(), get_history_path(connection));
    if (!cluster.is_running(format_replica_name(new_id))) cluster.start_replica(new_id);
    // The predecessor's copy of the history is given up only once the successor has its own.
    if (&step == &file.steps.front()) LocalCluster(directory).wait_until_healthy(new_id, timeout);
  }
  const bool was_running = cluster.is_running(name);
  cluster.stop_processes({name});
  const std::filesystem::path signer_directory = directory.get_path() / "signers" / name;
  Signer::erase_key(get_posix_file_system(), signer_directory);
  // The process exits once the validator has the end of the trace.
  if (was_running && load_stream_key(get_posix_file_system(), signer_directory)) cluster.start_replica(id);
  std::filesystem::remove(proposal_path);
  return new_id;
}

}  // namespace lemark
