#include "unit/validator/restorable_cluster.h"

#include "common/clock.h"
#include "testing/test_genesis.h"
#include "trace/trace_anchor.h"

namespace lemark {
namespace {

constexpr uint64_t segment_bytes = uint64_t{16} << 20;

}  // namespace

void MachineState::write_segments(const std::filesystem::path& directory) const {
  remove_all(directory);
  create_directories(directory);
  for (const auto& [number, records] : segments) {
    const auto file = get_posix_file_system().open_file(get_trace_file_path(directory, number),
                                                        OpenMode::create_or_truncate);
    file->write_at(0, records);
    if (number == get_end().file_number && !is_stopped) file->truncate_to(segment_bytes);
  }
}

void MachineState::write_directories(const std::filesystem::path& root, ReplicaId replica,
                                     bool is_copy) const {
  const std::string name = format_replica_name(replica);
  write_segments(root / "traces" / name);
  const std::filesystem::path original_path = root / "original-anchor";
  TraceAnchorWriter anchor(original_path);
  anchor.add_records({get_end().file_number, 0}, segments.rbegin()->second);
  anchor.publish_anchor({});
  create_directories(root / "signers" / name);
  copy(original_path, get_anchor_path(root / "signers" / name),
       is_copy ? std::filesystem::copy_options::none : std::filesystem::copy_options::create_hard_links);
}

RestorableCluster::RestorableCluster() {
  for (const ReplicaId replica : replicas) start_segment(replica, 1, TraceFileEnd::none);
  run_.elect_leader(0, 1, {1, 2});
  for (const ReplicaId follower : {1, 2}) commit_entry(follower);
  for (const ReplicaId replica : replicas) rotate_segment(replica);
}

void RestorableCluster::replicate_log(ReplicaId follower) {
  Consensus& consensus = run_[follower];
  while (consensus.get_last_id().index < log_.size()) {
    const Checkpoint& checkpoint = log_[consensus.get_last_id().index];
    consensus.accept_frame(consensus.get_last_id(), checkpoint.id, &checkpoint, run_.cite_latest_event(0));
  }
}

void RestorableCluster::commit_entry(ReplicaId follower, bool is_cited) {
  log_.push_back(run_.append_checkpoint(0, {}));
  // An unconfirmed replica counts only in a quorum that does not need it.
  const ReplicaSet signers =
      run_[follower].is_signer_unconfirmed() ? 0b111 : to_replica_set(0) | to_replica_set(follower);
  for (const ReplicaId signer : replicas) {
    if (!contains_replica(signers, signer)) continue;
    replicate_log(signer);
    run_.cosign_checkpoint(log_.back(), {signer});
  }
  run_[0].advance_commit(log_.back(), signers, is_cited ? run_.cite_latest_event(follower) : Cause{});
  run_[follower].advance_commit(log_.back(), signers, run_.cite_latest_event(0));
}

void RestorableCluster::forge_commit(ReplicaId follower) {
  log_.push_back(run_.append_checkpoint(0, {}));
  run_.cosign_checkpoint(log_.back(), {0});
  run_[0].advance_commit(log_.back(), to_replica_set(0) | to_replica_set(follower), {});
}

void RestorableCluster::confirm_follower(ReplicaId follower) {
  Consensus& consensus = run_[follower];
  if (!consensus.is_signer_unconfirmed()) return;
  run_[0].append_nonce(follower, consensus.get_nonce(), log_.size() + 1, run_.cite_latest_event(follower));
  commit_entry(follower);
  consensus.find_nonce(log_.back().id, run_.cite_latest_event(0));
  consensus.confirm_signer();
}

void RestorableCluster::record_idle_events(ReplicaId replica, size_t event_count) {
  for (size_t count = 0; count < event_count; ++count) run_[replica].forward_nonce({});
}

void RestorableCluster::rotate_segment(ReplicaId replica) {
  const uint64_t number = get_machine(replica).get_end().file_number + 1;
  append_seal(replica, TraceFileEnd::rotated);
  start_segment(replica, number, TraceFileEnd::rotated);
  record_idle_events(replica, 1);
}

void RestorableCluster::stop_process(ReplicaId follower) {
  write_new_events();
  append_seal(follower, TraceFileEnd::stopped);
  machines_.at(follower).is_stopped = true;
}

void RestorableCluster::start_process(ReplicaId follower, bool is_reboot) {
  write_new_events();
  MachineState& machine = machines_.at(follower);
  if (std::exchange(machine.is_stopped, false)) {
    start_segment(follower, machine.get_end().file_number + 1, TraceFileEnd::stopped);
  } else {
    // A running process has prepared the next number.
    start_segment(follower, machine.get_end().file_number + 2,
                  is_reboot ? TraceFileEnd::bounded : TraceFileEnd::killed);
  }
  const bool is_unconfirmed = is_reboot || run_[follower].is_signer_unconfirmed();
  run_.restart_replica(follower, machine.signer, is_unconfirmed ? ++nonce_count_ : 0);
}

void RestorableCluster::restore_machine(ReplicaId follower, const MachineState& snapshot) {
  write_new_events();
  machines_.at(follower) = snapshot;
  start_process(follower, /*is_reboot=*/true);
}

void RestorableCluster::repeat_process_start(ReplicaId follower) {
  const uint64_t incarnation = get_incarnation(follower);
  start_process(follower, /*is_reboot=*/false);
  start_segment(follower, get_machine(follower).get_end().file_number + 2, TraceFileEnd::lost);
  for (const RecordedEvent& recorded : run_.get_recording()) {
    const TraceEvent& event = recorded.event.value();
    if (event.stamp.incarnation == incarnation && event.stamp.sequence <= 2) append_event(follower, event);
  }
}

const MachineState& RestorableCluster::get_machine(ReplicaId replica) {
  write_new_events();
  return machines_.at(replica);
}

void RestorableCluster::write_new_events() {
  for (const RecordedEvent& recorded : std::span(run_.get_recording()).subspan(written_event_count_)) {
    append_event(recorded.replica, recorded.event.value());
    machines_.at(recorded.replica).signer = run_[recorded.replica].get_saved_signer_state();
  }
  written_event_count_ = run_.get_recording().size();
}

void RestorableCluster::append_event(ReplicaId replica, const TraceEvent& event) {
  MachineState& machine = machines_.at(replica);
  ByteWriter(machine.segments.rbegin()->second)
      .write_raw(machine.encoder.encode_event(event, get_current_timestamp()));
  if (machine.encoder.get_context().unsealed_event_count == max_unsealed_event_count)
    append_seal(replica, TraceFileEnd::none);
}

void RestorableCluster::append_seal(ReplicaId replica, TraceFileEnd end) {
  MachineState& machine = machines_.at(replica);
  ByteWriter(machine.segments.rbegin()->second)
      .write_raw(machine.encoder.encode_seal(end, make_replica_key(replica)));
}

void RestorableCluster::start_segment(ReplicaId replica, uint64_t number, TraceFileEnd previous_end) {
  MachineState& machine = machines_.at(replica);
  const TraceFileHeader header{
      .replica = replica,
      .public_key = make_replica_key(replica).get_public_key(),
      .file_number = number,
      .capacity_bytes = segment_bytes,
      .previous_end = previous_end,
      .previous_position = machine.segments.empty() ? TracePosition{} : machine.get_end(),
      .previous_digest = machine.encoder.get_context().compute_digest()};
  machine.encoder = {};
  machine.segments[number] = to_bytes(machine.encoder.encode_header(header));
  append_seal(replica, TraceFileEnd::none);
}

}  // namespace lemark
