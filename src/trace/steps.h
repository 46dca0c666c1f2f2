#pragma once

#include <cstdint>

namespace lemark {

// One value per rule of spec/lemark.m, with the rule's name. Values are stored in trace files.
enum class Step : uint8_t {
  restart,
  lose_signer,
  load_configuration,
  save_signer,
  append_nonce,
  find_nonce,
  restore_signer,
  observe_term,
  step_down,
  start_election,
  grant_vote,
  send_vote,
  become_leader,
  append_frame,
  accept_frame,
  sync_log,
  lower_mark,
  truncate_log,
  install_snapshot,
  raise_mark,
  cosign_checkpoint,
  advance_commit,
  start_barrier,
  answer_barrier,
  confirm_barrier,
  finish_barrier,
  answer_read,
  answer_status,
  issue_receipts,
  reject_message,
  stage_quorum,
  load_recovery,
  confirm_absence,
  answer_expired,
  deny_checkpoint,
  abandon_checkpoints,
  suspend_barrier,
  resume_barrier,
  answer_query,
  answer_pending,
  send_receipts,
  report_state,
  attest_snapshot,
  attest_catalog,
  recheck_signature,
};

}  // namespace lemark
