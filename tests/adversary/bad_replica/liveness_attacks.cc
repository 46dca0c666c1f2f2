// Attacks that forge nothing, and try to keep transfers from settling.

#include "adversary/bad_replica/bad_replica.h"

namespace lemark::adversary {
namespace {

constexpr int forged_message_count = 100;
constexpr int batch_delay = 60;  // In election timeouts.
constexpr int request_count = 10'000;

void ignore_batch(const SubmitCallback& /*callback*/) {}

void refuse_batch(const SubmitCallback& callback) {
  callback({.error = Error(ErrorCode::permission_denied, "the member is suspended"), .is_final = true});
}

bool ignore_forwarded_batches(Interception& interception) {
  return interception.is_withheld = interception.components.consensus.get_role() != Role::follower &&
                                    (interception.find_incoming<AddressedBatch>() != nullptr ||
                                     interception.find_incoming<BatchGroup>() != nullptr);
}

void append_periodic_nonce(Interception& interception, uint64_t heartbeat_count) {
  ReplicaComponents& components = interception.components;
  if (interception.find_outgoing<Heartbeat>() != nullptr &&
      ++interception.state.heartbeat_count % heartbeat_count == 0) {
    components.runtime.schedule_callback({}, [&components] {
      if (!components.consensus.is_leader()) return;
      components.proposer.append_control_entry(
          {EntryKind::nonce, encode_nonce_entry(components.runtime.get_self(), 0)});
    });
  }
}

// Commits entries of its own, so that it looks overloaded.
bool feign_overload(Interception& interception) {
  append_periodic_nonce(interception, 60);
  return ignore_forwarded_batches(interception);
}

// Commits entries of its own, and orders each group just before the timeout of a busy leader.
bool delay_batches(Interception& interception) {
  ReplicaComponents& components = interception.components;
  append_periodic_nonce(interception, 12);
  if (!ignore_forwarded_batches(interception)) return false;
  if (const auto* group = interception.find_incoming<BatchGroup>()) {
    components.runtime.schedule_callback(components.runtime.options.election_timeout * batch_delay,
                                         [&components, peer = interception.peer, delayed = *group] {
                                           components.group_inbox.handle_message({.sender = peer}, delayed);
                                         });
  }
  return true;
}

bool omit_snapshot_markers(Interception& interception) {
  ReplicaComponents& components = interception.components;
  if (!components.consensus.is_leader()) return false;
  components.snapshotter.marker_term_ = components.consensus.get_term();
  return true;
}

bool omit_snapshot_attestations(Interception& interception) {
  return interception.is_withheld = interception.find_incoming<SnapshotSignature>() != nullptr;
}

// `answer` is what a client gets, in any role of the replica.
Attack make_proposal_attack(std::string_view name, Result<std::string> answer) {
  return {.name = name,
          .role = AttackRole::server,
          .intercept_message =
              [](Interception& interception) {
                return interception.is_withheld = interception.find_incoming<ForwardedProposal>() != nullptr;
              },
          .proposal_answer = std::move(answer)};
}

// Resigns and wins again about once a second.
bool ignore_clients_across_terms(Interception& interception) {
  repeat_election(interception, 150);
  return ignore_forwarded_batches(interception);
}

// Every new transfer is then soon in the future, which is a valid result of execution.
bool freeze_ledger_time(Interception& interception) {
  ReplicaComponents& components = interception.components;
  components.ledger_clock = LedgerClock(1, components.runtime.environment.get_monotonic_time());
  auto* reply = interception.find_incoming<HeartbeatReply>();
  if (reply == nullptr) return false;
  reply->wall_time = 1;
  components.leadership.record_reply({.sender = interception.peer}, *reply);
  return interception.is_withheld = true;
}

// Sends each follower one valid entry after another, slowly, and never a checkpoint.
bool withhold_checkpoints(Interception& interception) {
  const ReplicaComponents& components = interception.components;
  const EntryId last_id = components.consensus.get_last_id();
  if (auto* heartbeat = interception.find_outgoing<Heartbeat>()) heartbeat->relay = no_replica;
  ignore_forwarded_batches(interception);
  const auto* progress = interception.find_incoming<Progress>();
  if (progress == nullptr || !components.consensus.is_leader() || progress->last_index < last_id.index)
    return false;
  const SharedFrame frame = encode_frame(
      {.header = {last_id.term, last_id.term, progress->last_index + 1, 1, components.ledger.get_time()},
       .control_entries = {{EntryKind::nonce, encode_nonce_entry(components.runtime.get_self(), 0)}},
       .salt_key = SaltKey{},
       .version = max_format_version});
  interception.send_message(interception.peer, FrameDelivery{progress->subscription_id, frame->encoded});
  return true;
}

// Each costs its receiver a signature check.
bool flood_with_forgeries(Interception& interception) {
  const auto* heartbeat = interception.find_outgoing<Heartbeat>();
  if (heartbeat == nullptr || !heartbeat->certificate) return false;
  CertificateNotice notice{*heartbeat->certificate};
  notice.certificate.checkpoint.id.index += 1'000'000;
  for (int count = 0; count < forged_message_count; ++count)
    interception.send_message(interception.peer, notice);
  return true;
}

// Sends the leader valid requests, each of which costs it a trace event and a reply.
bool flood_with_requests(Interception& interception) {
  // A few bursts per term reach the limit, and keep a simulation short.
  const auto* reply = interception.find_outgoing<HeartbeatReply>();
  if (reply == nullptr || ++interception.state.heartbeat_count % 100 > 8) return false;
  for (int count = 0; count < request_count; ++count)
    interception.send_message(interception.peer, BarrierRequest{interception.random.draw_number()});
  return true;
}

bool complain_about_correct_leader(Interception& interception) {
  const auto* reply = interception.find_outgoing<HeartbeatReply>();
  if (reply != nullptr) interception.broadcast_message(Complaint{reply->term});
  return reply != nullptr;
}

}  // namespace

bool omit_scheduler_runs(Interception& interception) {
  ReplicaComponents& components = interception.components;
  components.proposer.next_checkpoint_time_ = components.runtime.get_time();
  return components.consensus.is_leader();
}

std::vector<Attack> list_liveness_attacks() {
  using enum AttackRole;
  return {{"ignore_clients", leader, ignore_forwarded_batches, ignore_batch},
          {"refuse_clients", leader, ignore_forwarded_batches, refuse_batch},
          {"serve_only_forwarded_batches", leader, [](Interception& /*interception*/) { return false; },
           ignore_batch},
          {"feign_overload", leader, feign_overload, ignore_batch},
          {"ignore_clients_across_terms", leader, ignore_clients_across_terms, ignore_batch},
          {"delay_batches", leader, delay_batches, ignore_batch},
          {"omit_snapshot_markers", leader, omit_snapshot_markers},
          {"omit_snapshot_attestations", leader, omit_snapshot_attestations},
          make_proposal_attack("postpone_proposals",
                               Error(ErrorCode::overloaded, "an earlier change has not committed")),
          make_proposal_attack("refuse_proposals",
                               Error(ErrorCode::permission_denied, "the proposal is not signed")),
          make_proposal_attack("feign_proposals", std::string()),
          {"freeze_ledger_time", leader, freeze_ledger_time},
          {"withhold_checkpoints", leader, withhold_checkpoints, ignore_batch},
          {"flood_with_forgeries", leader, flood_with_forgeries},
          {"flood_with_requests", relay, flood_with_requests},
          {"complain_about_correct_leader", follower, complain_about_correct_leader}};
}

}  // namespace lemark::adversary
