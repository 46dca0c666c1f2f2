#include "protocol/heartbeat_handler.h"

#include <spdlog/spdlog.h>

#include "runtime/timeouts.h"

namespace lemark {

void HeartbeatHandler::handle_message(const Cause& cause, const Heartbeat& message) {
  const Ballot& ballot = message.election.ballot;
  if (ballot.candidate != cause.sender) {
    throw_error(ErrorCode::permission_denied, "the election of term {} is for another replica", ballot.term);
  }
  if (leader_monitor_.is_distrusted_leader(cause.sender)) return;
  // The certificate comes first, because it may show that the signer state is stale.
  if (message.certificate) certifier_.learn_certificate(*message.certificate, cause);
  if (ballot.term >= consensus_.get_term() && ballot.term > leader_monitor_.get_resigned_term()) {
    if (const Ballot* verified = leader_monitor_.find_leader_ballot();
        verified == nullptr || ballot != *verified) {
      signatures_.verify_election(message.election);
      spdlog::info("following {} in term {}", format_replica_name(ballot.candidate), ballot.term);
    }
    if (ballot.term > consensus_.get_term()) consensus_.observe_term(ballot.term, cause);
    if (consensus_.get_role() != Role::follower) consensus_.step_down();
    leader_monitor_.record_heartbeat(message);
    election_.acknowledge_leader();
    certifier_.observe_leader_commit(cause.sender,
                                     message.certificate ? message.certificate->checkpoint.id : EntryId{});
  }
  clock_readings_.send_reading(cause.sender);
  messenger_.send_message(cause.sender, build_heartbeat_reply());
}

HeartbeatReply HeartbeatHandler::build_heartbeat_reply() const {
  return {.term = consensus_.get_term(),
          .wall_time = runtime_.environment.get_wall_time(),
          .last_id = consensus_.get_last_id(),
          .durable_index = consensus_.get_durable_id().index,
          .is_recovering = consensus_.is_recovering(),
          .has_disk_space = runtime_.status.disk.has_space_for_writes,
          .is_backfilling = runtime_.status.work.is_backfilling,
          .is_backlogged = runtime_.status.receiver.is_backlogged,
          .has_leader = leader_monitor_.get_leader() != no_replica};
}

void HeartbeatHandler::handle_message(const Cause& cause, const Handover& message) {
  if (cause.sender != leader_monitor_.get_leader() || message.term != consensus_.get_term()) return;
  const ReplicaId successor = configurations_.has_replica(message.successor) ? message.successor : no_replica;
  leader_monitor_.record_handover(successor);
  election_.postpone_election();
  if (successor == runtime_.get_self()) return election_.start_election();
  if (successor != no_replica) return election_.handle_early_request(successor);
  election_.schedule_election(runtime_.options.election_timeout * timeouts::max_election_delay);
}

}  // namespace lemark
