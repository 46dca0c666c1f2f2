#pragma once

// The timeouts that scale with ReplicaOptions::election_timeout. They are in one file because many must keep
// an order. Use one as `options.election_timeout * timeouts::check_quorum`.

#include "common/types.h"

namespace lemark {

// A leader gets this many times as long while replication is busy.
constexpr int busy_timeout_factor = 4;

}  // namespace lemark

namespace lemark::timeouts {

struct Fraction {
  int numerator = 1;
  int denominator = 1;

  friend constexpr Duration operator*(Duration duration, Fraction fraction) {
    return duration * fraction.numerator / fraction.denominator;
  }
};

// Elections.
// A leader counts as live for less time than the first follower waits before it stands, so that this one
// finds the others willing to vote. By then, the follower knows of a lost site.
constexpr Fraction follower_probe{1, 3};
constexpr Fraction leader_liveness{2, 3};
constexpr Fraction heartbeat{3, 4};
// The limits of the random delay of a candidate that has no rank.
constexpr Fraction max_election_delay{1, 2};
constexpr Fraction max_election_delay_after_disconnect{1, 8};
constexpr int candidate_claim_lifetime = 4;
constexpr int leader_distrust_duration = 4;
constexpr int candidate_distrust_duration = 12;
// A correct leader commits or replaces the earlier terms' checkpoints sooner.
constexpr int first_branch_request_delay = 2;
constexpr int checkpoint_survey = 16;
constexpr int first_replay_notice_delay = 2;
// After its replay, a replica may wait for a silent voter before it stands.
constexpr int replay_notice_lifetime = 2 * checkpoint_survey;
constexpr int max_replay_duration = 2048;

// The leader.
constexpr int check_quorum = 2;
constexpr int disk_stall = 2;
constexpr int pool_stall = 8;
constexpr int leader_commit = 20;
constexpr int reelection_interval = 20;
constexpr int min_term_duration = 2;
constexpr int min_relay_duration = 10;
constexpr int handover = 2;
constexpr int handover_request = 6;
constexpr int corruption_handover_interval = 10;
constexpr int key_import_handover = 20;

// Leader placement.
constexpr int min_candidate_backoff = 32;
constexpr int max_candidate_backoff = 8192;
constexpr int min_misplaced_duration = 4;
constexpr int min_responsive_duration = 8;
constexpr Fraction min_slow_reply_duration{3, 2};
constexpr int min_slow_execution_duration = 4;
constexpr int leader_pin_duration = 3'000;
constexpr int uncorroborated_handover_interval = 12'000;

// Replication.
constexpr int follower_commit = 25;
constexpr int relay_retry_delay = 10;
constexpr int max_stale_frame_duration = 10;
constexpr int max_certificate_age = 4;
constexpr int subscription = 3;
constexpr int inline_block_duration = 10;
constexpr int block_lifetime = 2;
// It doubles with each change of the source, which wastes the frames in transit.
constexpr int min_catch_up_check_interval = 16;
static_assert(leader_commit < follower_commit, "a correct leader must step down before it is distrusted");

// Slow disks. Commit timeouts have no such limits, since no other leader could use a disk that hangs.
constexpr int max_election_sync_allowance = 64;
constexpr int max_read_sync_allowance = 256;
constexpr int max_slow_sync_lifetime = 64;             // How long a finished sync can extend timeouts.
constexpr Fraction max_placement_sync_duration{1, 4};  // A handover pauses writes for up to eight syncs.

// Slow links and bad peers.
constexpr int retransmission = 8;  // The longest pause within a frame that arrives slowly.
constexpr int slow_frames = 16;    // After this long, followers compare their uplinks with the leader's.
constexpr int slow_leader_memory = 128;  // The time without slow frames that resets a doubled slow_frames.
// How long slow links may postpone the choice of a relay, a reference check, or the leader's own demotion.
constexpr int max_slow_link_duration = 128;
constexpr int max_bulk_message_duration = 512;  // The limit for a snapshot chunk or a history reply.
// It spans the pauses in which TCP waits to retransmit.
constexpr int slow_sender_duration = 3;
constexpr int notice_lifetime = 3;
// A slow uplink that has no queue causes no notice.
constexpr int slow_output_lifetime = 32;
// Entries that wait longer for a checkpoint are left to the commit timeouts.
constexpr int max_checkpoint_delay = 8;
constexpr int min_bandwidth_probe_pause = 2;
constexpr int bandwidth_probe = 128;
// The duration doubles if the peer resumes flooding at once.
constexpr int min_throttle_duration = 4;
constexpr int max_throttle_duration = 128;
// After this long without a barrier, a peer that was silent may have returned.
constexpr int barrier_silence_lifetime = 4;

// A leader that omits a batch, a proposal, a nonce, a snapshot or an advance of ledger time.
constexpr int origin_leader_wait = 3;
constexpr int batch_resend_interval = 3;
constexpr int min_batch_forward_interval = batch_resend_interval - 1;
constexpr int batch_broadcast = 2;
constexpr int batch_complaint = 16;
constexpr int batch_abandonment = 48;
constexpr int slow_link_resend = 12;
constexpr int slow_link_bypass_interval = 96;
constexpr int proposal_send_interval = 3;
constexpr int min_proposal_receive_interval = proposal_send_interval - 1;
constexpr int proposal_complaint = 16;
// After the last submission.
constexpr int proposal_lifetime = 64;
constexpr int nonce_forward_interval = 3;
constexpr int nonce_complaint = 16;
constexpr Fraction min_nonce_interval{1, 2};
constexpr int snapshot_handover = 7;
constexpr int snapshot_complaint = 32;
// It equals batch_complaint for a busy leader.
constexpr int ledger_time_complaint = 64;
constexpr int scheduler_complaint = ledger_time_complaint;
constexpr int max_time_refusal_interval = 16;
static_assert(batch_broadcast + batch_resend_interval + batch_complaint < batch_abandonment,
              "the peers' complaints must overlap the origin's");
static_assert(snapshot_handover * busy_timeout_factor < snapshot_complaint,
              "a correct leader must hand over first, even if only its own timer runs slowly");

// Snapshots, history and configurations.
constexpr int snapshot_announcement_lifetime = 3;
constexpr int replication_stall = 3;
constexpr int snapshot_request = 2;
constexpr int snapshot_announcement_wait = 4;
constexpr int snapshot_lease_renewal_interval = 10;
constexpr int snapshot_lease = 30;
constexpr int snapshot_wait = 20;
constexpr int snapshot_source_absence = 4;
constexpr int catalog_retry_interval = 4;
constexpr int certificate_announcement_interval = 4;
constexpr int first_removal_notice_duration = 3;

}  // namespace lemark::timeouts
