#include "snapshot_replication/snapshotter.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "common/text.h"

namespace lemark {
namespace {

constexpr uint64_t checkpoint_entry_weight = 20;
// Two imported keys count as one entry.
constexpr uint64_t import_bytes_per_entry = 24;
// Each queued build holds a reference table in memory, and each candidate its pieces on disk.
constexpr size_t max_queued_build_count = 4;
constexpr size_t max_candidate_count = 8;
// Of an entry's reference record and permanent keys, before any merge.
constexpr uint64_t stored_bytes_per_entry = 64;
// The size of the largest build loses this fraction with each smaller one.
constexpr uint64_t build_size_decay_divisor = 64;

Job create_removal_job(SnapshotStore& store, const LogWriter& log_writer) {
  return [&store, has_space = log_writer.has_space_for_writes()] {
    if (!has_space || store.is_removal_due()) store.remove_unused_pieces();
    return Completion();
  };
}

}  // namespace

Snapshotter::Snapshotter(Runtime& runtime, SnapshotBuildStatus& status, Ledger& ledger,
                         const Consensus& consensus, Messenger& messenger, LeaderMonitor& leader_monitor,
                         DurableSigner& signer, ProtocolLog& log, Leadership& leadership,
                         Certifier& certifier, LogWriter& log_writer, FrameLog& frame_log, Proposer& proposer,
                         ReplayCheck& replay_check)
    : Component(runtime),
      status_(status),
      ledger_(ledger),
      consensus_(consensus),
      messenger_(messenger),
      leader_monitor_(leader_monitor),
      signer_(signer),
      log_(log),
      leadership_(leadership),
      certifier_(certifier),
      log_writer_(log_writer),
      frame_log_(frame_log),
      proposer_(proposer),
      replay_check_(replay_check),
      store_(runtime_.environment.get_waiting_file_system(WritePriority::deferrable),
             runtime_.options.data_directory / "snapshots"),
      last_point_time_(runtime_.get_time()) {
  log_.add_observer(*this);
}

bool Snapshotter::has_capacity() const { return build_queue_.size() < max_queued_build_count; }

// No leader can attest a snapshot of an earlier configuration.
uint64_t Snapshotter::count_overdue_snapshots() const {
  const SnapshotOptions& options = runtime_.options.snapshots;
  const uint64_t configuration_number = ledger_.get_configuration_state()->configuration.number;
  uint64_t count = 0;
  for (const auto& [index, candidate] : candidates_) {
    const bool is_overdue = !candidate.proof && index > get_certified_index() &&
                            candidate.configuration_number == configuration_number;
    count = is_overdue ? count + 1 : 0;
  }
  return count + std::max(weighted_entry_count_ / std::max<uint64_t>(options.interval_entry_count, 1),
                          frame_bytes_ / std::max<uint64_t>(options.interval_bytes, 1));
}

bool Snapshotter::is_build_behind_majority() const {
  return std::ranges::any_of(candidates_, [this](const auto& entry) {
    ReplicaSet signers = 0;
    for (const auto& [replica, signature] : entry.second.signatures) signers |= to_replica_set(replica);
    return !entry.second.snapshot && (entry.second.proof || consensus_.has_quorum(signers));
  });
}

// The frames that a snapshot itself causes do not count, or a short interval would make each trigger the
// next.
void Snapshotter::count_frame(const Frame& frame) {
  const size_t snapshot_entry_count =
      std::ranges::count(frame.control_entries, EntryKind::snapshot, &ControlEntry::kind);
  const bool is_overhead = frame.header.entry_count == snapshot_entry_count + (frame.proposal ? 1 : 0) &&
                           (snapshot_entry_count > 0 || has_unsigned_overhead_);
  has_unsigned_overhead_ = is_overhead && !frame.proposal;
  if (is_overhead) return;
  weighted_entry_count_ += frame.header.entry_count + (frame.proposal ? checkpoint_entry_weight : 0);
  for (const ControlEntry& control_entry : frame.control_entries) {
    if (control_entry.kind == EntryKind::key_import)
      weighted_entry_count_ += control_entry.body.size() / import_bytes_per_entry;
  }
  frame_bytes_ += frame.encoded.size();
  // One entry with a reference list or a marker can store thousands of keys.
  constexpr size_t max_keys_per_entry = 4;
  weighted_entry_count_ =
      std::max<uint64_t>(weighted_entry_count_, ledger_.count_new_keys() / max_keys_per_entry);
}

void Snapshotter::handle_commit(LogIndex first_index) {
  std::vector<LedgerDelta> deltas = ledger_.take_deltas();
  auto next_delta = deltas.begin();
  for (LogIndex index = first_index; index <= consensus_.get_commit_id().index;) {
    const LogFrame& entry = *frame_log_.find_frame(index);
    const Frame& frame = *entry.frame;
    record_attestations(entry);
    count_frame(frame);
    if (next_delta != deltas.end() && next_delta->summary.last_id == frame.header.get_last_id()) {
      add_candidate(std::move(*next_delta++));
    }
    index += frame.header.entry_count;
  }
  // No job runs during a replay, which is long if the stored snapshot was unusable.
  while (frame_log_.is_replaying() && !has_capacity()) {
    finish_build(store_.build_snapshot(build_queue_.front()->log, build_queue_.front()->delta));
    store_.remove_unused_pieces();
  }
}

void Snapshotter::add_candidate(LedgerDelta delta) {
  const LogIndex index = delta.summary.last_id.index;
  const LogFrame& entry = *frame_log_.find_frame(index);
  LogSummary log{entry.frame->proposal->checkpoint, *entry.election, consensus_.get_terms()};
  log.terms.truncate_after(index);
  const Duration now = runtime_.get_time();
  const Duration delay = runtime_.draw_stagger_delay(now - std::exchange(last_point_time_, now));
  next_build_time_ = build_queue_.empty() ? now + delay : now;
  build_queue_.push_back(std::make_shared<const BuildInput>(BuildInput{std::move(log), std::move(delta)}));
  status_.has_capacity = has_capacity();
  candidates_[index].configuration_number = entry.frame->proposal->checkpoint.configuration_number;
  candidates_[index].certificate = log_.get_certificate();
  candidates_[index].proposal_signature = entry.frame->proposal->signature;
  if (candidates_.size() > max_candidate_count) candidates_.erase(candidates_.begin());
  weighted_entry_count_ = 0;
  frame_bytes_ = 0;
  marker_term_ = 0;
}

void Snapshotter::record_attestations(const LogFrame& frame) {
  const std::vector<ControlEntry>& entries = frame.frame->control_entries;
  for (size_t offset = 0; offset < entries.size(); ++offset) {
    if (entries[offset].kind != EntryKind::snapshot) continue;
    const auto attestation = parse_snapshot_entry(entries[offset].body);
    if (!attestation) continue;
    const auto candidate = candidates_.find(attestation->snapshot.last_id.index);
    const CommitCertificate& certificate = *log_.get_certificate();
    // The snapshot's own configuration history must suffice to verify the certificate.
    if (candidate == candidates_.end() ||
        certificate.checkpoint.configuration_number != attestation->snapshot.configuration_number) {
      continue;
    }
    candidate->second.proof = {
        to_bytes(frame.leaves->get_leaf(offset)),
        build_inclusion_proof(ledger_.get_tree().get_node_reader(), frame.frame->header.first_index + offset,
                              certificate.checkpoint.get_tree_size()),
        certificate, candidate->second.proposal_signature};
  }
}

void Snapshotter::start_build() {
  is_building_ = true;
  // A lookup in flight can have kept the replaced snapshot's pieces through the removal after the last save.
  const Job run_removal = certified_ ? create_removal_job(store_, log_writer_) : Job();
  runtime_.submit_job(JobQueue::snapshot, [this, run_removal, input = build_queue_.front()]() -> Completion {
    if (run_removal) run_removal();
    const uint64_t initial_bytes = store_.get_pieces().get_written_bytes();
    auto result = capture_error([&] { return store_.build_snapshot(input->log, input->delta); });
    return [this, result = std::move(result),
            build_bytes = store_.get_pieces().get_written_bytes() - initial_bytes] {
      is_building_ = false;
      max_build_bytes_ =
          std::max(build_bytes, max_build_bytes_ - max_build_bytes_ / build_size_decay_divisor);
      if (const auto* error = std::get_if<Error>(&result)) {
        if (error->get_code() != ErrorCode::corrupt_data) throw *error;
        return;  // It runs again after the repair.
      }
      const auto& built = std::get<BuiltSnapshot>(result);
      // An installed snapshot has replaced the ledger that this one belongs to.
      if (build_queue_.empty() || build_queue_.front()->log.checkpoint.id != built.snapshot->id.last_id)
        return;
      std::shared_ptr<const void> finished_input = build_queue_.front();
      SharedStoredReferences replaced_references = ledger_.get_stored_references();
      finish_build(built);
      free_on_snapshot_queue(std::move(finished_input));
      free_on_snapshot_queue(std::move(replaced_references));
      send_signatures();
    };
  });
}

void Snapshotter::free_on_snapshot_queue(std::shared_ptr<const void> object) {
  runtime_.environment.submit_job(JobQueue::snapshot, [object = std::move(object)]() mutable {
    object = nullptr;
    return Completion();
  });
}

void Snapshotter::finish_build(const BuiltSnapshot& built) {
  const SnapshotId& id = built.snapshot->id;
  build_queue_.pop_front();
  built_ = built.snapshot;
  runtime_.environment.increment_counter("snapshot_built");
  if (const auto candidate = candidates_.find(id.last_id.index); candidate != candidates_.end()) {
    candidate->second.snapshot = built.snapshot;
    candidate->second.signatures[runtime_.get_self()] = signer_.attest_snapshot(id);
  }
  ledger_.replace_stored_references(built.references);
}

void Snapshotter::send_signatures() {
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader == no_replica || leader == runtime_.get_self() || consensus_.is_recovering()) return;
  next_signature_time_ = runtime_.get_time() + runtime_.options.election_timeout;
  for (const auto& [index, candidate] : candidates_) {
    if (candidate.snapshot && !candidate.proof) {
      messenger_.send_message(leader, candidate.signatures.at(runtime_.get_self()));
    }
  }
}

void Snapshotter::handle_message(const Cause& cause, const SnapshotSignature& message) {
  const auto candidate = candidates_.find(message.snapshot.last_id.index);
  if (candidate == candidates_.end() || candidate->second.signatures.contains(cause.sender)) return;
  const auto configuration = ledger_.get_configuration();
  if (configuration->find_replica(cause.sender) == nullptr) return;
  verify_replica_signatures(*configuration,
                            encode_snapshot_statement(runtime_.get_origin(), message.snapshot),
                            {{cause.sender, message.signature}});
  candidate->second.signatures[cause.sender] = message;
}

bool Snapshotter::can_append_entry() const {
  return consensus_.is_leader() && leadership_.get_successor() == no_replica &&
         !ledger_.get_configuration_state()->pending;
}

void Snapshotter::append_marker() {
  const SnapshotOptions& options = runtime_.options.snapshots;
  const Term term = consensus_.get_term();
  if (marker_term_ == term || !build_queue_.empty() ||
      (weighted_entry_count_ < options.interval_entry_count && frame_bytes_ < options.interval_bytes)) {
    return;
  }
  marker_term_ = term;
  proposer_.append_control_entry(
      {EntryKind::snapshot, encode_snapshot_marker(frame_log_.get_log_format_version())});
}

void Snapshotter::append_attestation(Candidate& candidate) {
  const Term term = consensus_.get_term();
  if (!candidate.snapshot || candidate.proof || candidate.attested_term == term) return;
  const auto configuration = ledger_.get_configuration();
  SnapshotAttestation attestation{candidate.snapshot->id};
  if (attestation.snapshot.configuration_number != configuration->number) return;
  ReplicaSet signers = 0;
  std::map<PieceId, ReplicaSet> signers_by_manifest;
  for (const auto& [replica, message] : candidate.signatures) {
    const ReplicaSet manifest_signers = signers_by_manifest[message.snapshot.manifest] |=
        to_replica_set(replica);
    if (message.snapshot.manifest != attestation.snapshot.manifest &&
        contains_majority(manifest_signers, configuration->get_voters())) {
      return mismatch_.report_mismatch(attestation.snapshot.last_id.index, candidate.certificate);
    }
    if (message.snapshot != attestation.snapshot || configuration->find_replica(replica) == nullptr) continue;
    attestation.signatures.push_back({replica, message.signature});
    signers |= to_replica_set(replica);
  }
  if (!contains_majority(signers, configuration->get_voters())) return;
  candidate.attested_term = term;
  proposer_.append_control_entry({EntryKind::snapshot, encode_fields(attestation)});
}

// It waits for the log to be durable through the proof, so that a restart finds no gap after the snapshot.
void Snapshotter::save_latest_certified() {
  const auto latest = std::find_if(candidates_.rbegin(), candidates_.rend(), [&](const auto& entry) {
    const Candidate& candidate = entry.second;
    return candidate.snapshot && candidate.proof &&
           candidate.proof->certificate.checkpoint.id <= consensus_.get_durable_id();
  });
  if (latest == candidates_.rend()) return;
  const CertifiedSnapshot certified{latest->second.snapshot, *latest->second.proof};
  const SharedCertificate point_certificate = latest->second.certificate;
  candidates_.erase(candidates_.begin(), latest.base());
  const SnapshotId& id = certified.snapshot->id;
  if (id != certified.proof.parse_attestation().snapshot)
    return mismatch_.report_mismatch(id.last_id.index, point_certificate);
  is_saving_ = true;
  runtime_.submit_job(JobQueue::snapshot, [this, certified]() -> Completion {
    store_.save_certified(certified);
    return [this, certified] {
      is_saving_ = false;
      if (certified.snapshot->id.last_id.index > get_certified_index()) certified_ = certified;
      runtime_.environment.increment_counter("snapshot_certified");
      runtime_.submit_job(JobQueue::snapshot, create_removal_job(store_, log_writer_));
    };
  });
}

void Snapshotter::retain_damage_marks(const SharedSnapshot& snapshot) {
  std::set<PieceId> unused_pieces = store_.get_pieces().get_damaged_pieces();
  if (snapshot) snapshot->manifest.visit_pieces([&](const PieceId& id) { unused_pieces.erase(id); });
  store_.get_pieces().clear_damage_marks(unused_pieces);
}

void Snapshotter::track_repair() {
  const PieceStore& pieces = store_.get_pieces();
  if (is_repairing()) retain_damage_marks(built_);
  if (is_repairing() == repair_start_time_.has_value()) return;
  if (std::exchange(repair_start_time_, std::nullopt)) {
    spdlog::info("the duplicate window is repaired");
    return runtime_.environment.increment_counter("snapshot_run_repaired");
  }
  repair_start_time_ = runtime_.get_time();
  for (const PieceId& id : pieces.get_damaged_pieces()) {
    spdlog::error("snapshot piece {} is missing or does not match its digest; fetching it from a peer",
                  to_hex(id.digest));
  }
}

void Snapshotter::handle_tick() {
  mismatch_.handle_tick();
  track_repair();
  // A build that is larger than this waits for space.
  status_.expected_bytes = std::max(max_build_bytes_, weighted_entry_count_ * stored_bytes_per_entry);
  status_.repair_duration = repair_start_time_ ? runtime_.get_time() - *repair_start_time_ : Duration{};
  if (runtime_.get_time() >= next_signature_time_) send_signatures();
}

void Snapshotter::make_progress() {
  runtime_.publish_flag(status_.has_capacity, has_capacity());
  runtime_.publish_flag(status_.is_repairing, is_repairing());
  if (!is_building_ && !build_queue_.empty() && !is_repairing() && runtime_.get_time() >= next_build_time_) {
    start_build();
  }
  if (!is_saving_) save_latest_certified();
  if (!can_append_entry()) return;
  for (auto& [index, candidate] : candidates_) append_attestation(candidate);
  append_marker();
}

}  // namespace lemark
