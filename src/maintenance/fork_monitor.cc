#include "maintenance/fork_monitor.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "runtime/timeouts.h"

namespace lemark {

ForkMonitor::ForkMonitor(Runtime& runtime, ForkStatus& status, const Ledger& ledger,
                         const ConfigurationChain& configurations, Messenger& messenger,
                         const ProtocolLog& log, Certifier& certifier, HistoryQueries& history_queries)
    : Component(runtime),
      status_(status),
      ledger_(ledger),
      configurations_(configurations),
      messenger_(messenger),
      log_(log),
      certifier_(certifier),
      history_queries_(history_queries) {
  FileSystem& file_system = runtime_.environment.get_file_system();
  if (!file_system.has_path(get_proof_path())) return;
  const Bytes content = read_file(file_system, get_proof_path());
  const std::string failure = describe_failure([&] { set_proof(decode_value<ForkProof>(content)); });
  if (!failure.empty()) spdlog::warn("ignored {}: {}", get_proof_path().string(), failure);
}

void ForkMonitor::set_proof(const ForkProof& proof) {
  const ReplicaSet common_signers = verify_fork_proof(*configurations_.get_configurations(), proof);
  proof_ = proof;
  status_.has_proof = true;
  runtime_.environment.increment_counter("fork_detected");
  spdlog::error("{}; this replica issues no further receipt", describe_fork(proof));
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (contains_replica(common_signers, replica))
      spdlog::error("{} has co-signed both sides of the fork", format_replica_name(replica));
  }
}

void ForkMonitor::adopt_proof(const ForkProof& proof) {
  if (proof_) return;
  set_proof(proof);
  runtime_.submit_job(JobQueue::signer,
                      [&file_system = runtime_.environment.get_waiting_file_system(WritePriority::essential),
                       path = get_proof_path(), content = encode_fields(proof)] {
                        replace_file(file_system, path, content);
                        return Completion();
                      });
}

void ForkMonitor::try_adopt_proof(const std::optional<ForkProof>& proof) {
  if (proof && !describe_failure([&] { adopt_proof(*proof); }).empty())
    runtime_.environment.increment_counter("fork_proof_invalid");
}

// If `certificate` is ahead of the commit, the replicas that hold it make the comparison instead.
void ForkMonitor::compare_certificate(const std::string& source, const CommitCertificate& certificate) {
  if (const SharedCertificate early_certificate =
          certifier_.find_early_certificate(certificate.checkpoint.id))
    try_adopt_proof(find_fork(certificate, *early_certificate));
  const SharedCertificate& own_certificate = log_.get_certificate();
  if (const auto proof = find_fork(certificate, *own_certificate)) return try_adopt_proof(proof);
  const LogIndex commit_index = own_certificate->checkpoint.id.index;
  if (certificate.checkpoint.id.index >= commit_index) return;
  if (certificate.checkpoint.get_tree_size() >= ledger_.get_tree().get_base_size())
    return try_adopt_proof(find_fork(certificate, *own_certificate, ledger_.get_tree().get_node_reader()));
  sources_.at(source).is_reading_history = true;
  history_queries_.run_query<std::optional<ForkProof>>(
      source, commit_index,
      [certificate, own_certificate](const History& history) {
        return find_fork(certificate, *own_certificate, history.open_node_reader());
      },
      [this, source](const Result<std::optional<ForkProof>>& result) {
        sources_.at(source).is_reading_history = false;
        if (const auto* proof = std::get_if<0>(&result)) try_adopt_proof(*proof);
      });
}

void ForkMonitor::announce_stalled_commit() {
  const SharedCertificate& certificate = log_.get_certificate();
  if (!certificate) return;
  const EntryId commit_id = certificate->checkpoint.id;
  if (std::exchange(observed_commit_id_, commit_id) == commit_id &&
      log_.get_highest_certified_id() > commit_id) {
    if (runtime_.get_time() < next_announcement_time_) return;
    messenger_.broadcast_message(CertificateNotice{*certificate});
  }
  next_announcement_time_ =
      runtime_.get_time() + runtime_.options.election_timeout * timeouts::certificate_announcement_interval;
}

void ForkMonitor::handle_tick() {
  announce_stalled_commit();
  const Duration now = runtime_.get_time();
  // No party's name has a space.
  for (const auto& [peer, certificate] : certifier_.take_peer_certificates())
    report_certificate("replica " + format_replica_name(peer), certificate);
  for (auto& [name, source] : sources_) {
    if (proof_ || source.is_reading_history || now < source.next_check_time ||
        (!source.proof && !source.certificate))
      continue;
    source.next_check_time = now + runtime_.options.election_timeout;
    try_adopt_proof(std::exchange(source.proof, std::nullopt));
    if (source.certificate) certifier_.check_signer_freshness(*source.certificate);
    if (source.certificate && log_.get_certificate())
      compare_certificate(name, *std::exchange(source.certificate, std::nullopt));
  }
  std::erase_if(sources_, [now](const auto& entry) {
    return !entry.second.is_reading_history && now >= entry.second.next_check_time;
  });
  if (!proof_ || now < next_notice_time_) return;
  next_notice_time_ = now + runtime_.options.heartbeat_interval * 2;
  messenger_.broadcast_message(ForkNotice{*proof_});
}

}  // namespace lemark
