#include "protocol/durable_signer.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "ledger/key_import.h"

namespace lemark {
namespace {

// Runs on the thread of the save.
StateAttachment finish_trace_backup(const PendingBackup& backup) {
  if (backup.sync_trace) backup.sync_trace();
  return {backup.content, backup.ring_bytes};
}

}  // namespace

Bytes encode_nonce_entry(ReplicaId replica, uint64_t nonce) { return encode_fields(replica, nonce); }

DurableSigner::DurableSigner(Runtime& runtime, Consensus& consensus, const ConfigurationChain& configurations,
                             Messenger& messenger, LeaderMonitor& leader_monitor)
    : Component(runtime),
      consensus_(consensus),
      configurations_(configurations),
      messenger_(messenger),
      leader_monitor_(leader_monitor),
      signer_(runtime_.environment.get_waiting_file_system(WritePriority::essential),
              runtime_.options.signer_directory, runtime_.environment.open_volatile_record()) {
  const auto configuration = configurations_.get_latest();
  const ReplicaRecord* record = configuration->find_replica(runtime_.get_self());
  if (record->public_key != signer_.get_key().get_public_key()) {
    throw_error(ErrorCode::invalid_argument, "the key in {} is not the key of {} in the configuration",
                runtime_.options.signer_directory.string(), format_replica_name(record->id));
  }
  if (const auto& state = signer_.get_initial_state()) {
    consensus_.restart(*state);
    if (signer_.is_confirmed()) return;
    spdlog::warn(
        "no volatile record shows that the signer state is the latest; confirming it through a nonce entry");
    runtime_.environment.increment_counter("signer_unconfirmed_at_start");
    consensus_.suspect_signer(std::max<uint64_t>(runtime_.environment.draw_random_number(), 1));
    return;
  }
  spdlog::warn(
      "the signer state is missing, corrupt, a copy or rolled back; recovering through a nonce entry");
  runtime_.environment.increment_counter("signer_lost_at_start");
  consensus_.lose_signer(runtime_.environment.draw_random_number(), /*is_restart=*/true, {});
}

Signature DurableSigner::sign_statement(const VoteToken& token) const {
  return signer_.get_key().sign_message(encode_vote_statement(runtime_.get_origin(), token.get_statement()));
}

Signature DurableSigner::sign_statement(const ProposalToken& token) const {
  return signer_.get_key().sign_message(
      encode_proposal_statement(runtime_.get_origin(), token.get_statement()));
}

Signature DurableSigner::sign_statement(const CosignatureToken& token) const {
  return signer_.get_key().sign_message(
      to_byte_view(format_checkpoint_text(runtime_.get_origin(), token.get_statement())));
}

Signature DurableSigner::sign_statement(const ClockStatement& statement) const {
  return signer_.get_key().sign_message(encode_clock_statement(runtime_.get_origin(), statement));
}

std::optional<Signature> DurableSigner::attest_catalog(const CatalogVersion& version) {
  if (!consensus_.can_attest_catalog(version)) return std::nullopt;
  const CatalogToken token = consensus_.attest_catalog(version);
  return signer_.get_key().sign_message(
      encode_catalog_statement(runtime_.get_origin(), token.get_statement()));
}

KeyImportSignature DurableSigner::attest_key_import(const Digest& content_digest) const {
  return {content_digest,
          signer_.get_key().sign_message(encode_key_import_statement(runtime_.get_origin(), content_digest))};
}

SnapshotSignature DurableSigner::attest_snapshot(const SnapshotId& snapshot) {
  const AttestationToken token = consensus_.attest_snapshot(snapshot);
  return {snapshot, signer_.get_key().sign_message(
                        encode_snapshot_statement(runtime_.get_origin(), token.get_statement()))};
}

void DurableSigner::check_freshness(const CommitCertificate& certificate, ReplicaSet signers,
                                    const Cause& cause) {
  // Every replica is new after a disaster recovery, so an earlier certificate says nothing about its state.
  if (consensus_.is_signer_lost() || certificate.checkpoint.id.index <= consensus_.get_resume_index()) return;
  const bool is_behind_own_signature =
      contains_replica(signers, runtime_.get_self()) &&
      certificate.checkpoint.id > consensus_.get_signer_state().highest_signed;
  // An unused state may have replaced one that made promises, unless the ledger is new too.
  if (!is_behind_own_signature && !consensus_.is_signer_unused()) return;
  spdlog::info("the signer state predates the certificate of {}; recovering through a nonce entry",
               format_transaction_id(certificate.checkpoint.id));
  runtime_.environment.increment_counter(is_behind_own_signature ? "signer_behind_own_signature"
                                                                 : "signer_unused");
  consensus_.lose_signer(runtime_.environment.draw_random_number(), /*is_restart=*/false, cause);
  runtime_.submit_job(JobQueue::signer, [this, backup = prepare_trace_backup()] {
    signer_.discard_state(finish_trace_backup(backup));
    return Completion();
  });
}

void DurableSigner::erase_key() {
  spdlog::warn("governors have removed this replica; erasing its key");
  runtime_.submit_job(JobQueue::signer,
                      [&file_system = runtime_.environment.get_waiting_file_system(WritePriority::essential),
                       directory = runtime_.options.signer_directory] {
                        Signer::erase_key(file_system, directory);
                        return Completion();
                      });
}

void DurableSigner::find_nonce(const Frame& frame, const Cause& cause) {
  if (!consensus_.has_nonce() || consensus_.get_nonce_index() != 0) return;
  const Bytes expected_body = encode_nonce_entry(runtime_.get_self(), consensus_.get_nonce());
  for (size_t offset = 0; offset < frame.control_entries.size(); ++offset) {
    const ControlEntry& entry = frame.control_entries[offset];
    if (entry.kind == EntryKind::nonce && entry.body == expected_body) {
      consensus_.find_nonce({frame.header.term, frame.header.first_index + offset}, cause);
      return;
    }
  }
}

bool DurableSigner::is_awaiting_sync() const {
  const LogIndex commit_index = consensus_.get_commit_id().index;
  return consensus_.has_nonce() && consensus_.get_nonce_index() != 0 &&
         consensus_.get_nonce_index() <= commit_index && consensus_.get_durable_id().index < commit_index;
}

void DurableSigner::handle_tick() {
  const ReplicaId leader = leader_monitor_.get_leader();
  if (!consensus_.has_nonce() || consensus_.get_nonce_index() != 0 || leader == no_replica ||
      leader == runtime_.get_self())
    return;
  if (runtime_.get_time() < next_nonce_request_time_) return;
  next_nonce_request_time_ = runtime_.get_time() + runtime_.options.election_timeout;
  messenger_.send_message(leader, NonceRequest{consensus_.get_nonce()});
}

void DurableSigner::restore_state(ReplicaSet commit_signers) {
  if (!consensus_.can_restore_signer(commit_signers)) return;
  consensus_.restore_signer(commit_signers);
  spdlog::info("restored the signer state at {}", format_transaction_id(consensus_.get_commit_id()));
}

void DurableSigner::vouch_for_state(Callback<bool> callback) {
  vouch_callbacks_.push_back(std::move(callback));
}

void DurableSigner::confirm_state() {
  if (consensus_.can_raise_mark_to_nonce()) consensus_.raise_mark(consensus_.get_commit_id());
  if (consensus_.can_confirm_signer()) {
    consensus_.confirm_signer();
    spdlog::info("the cluster has confirmed the signer state");
  } else if (!vouch_callbacks_.empty()) {
    consensus_.vouch_for_signer();
    spdlog::warn("accepting the signer state without a confirmation by the cluster");
    runtime_.environment.increment_counter("signer_vouched_for");
  } else {
    return;
  }
  signer_.confirm_state(consensus_.get_saved_signer_state());
  for (const auto& callback : std::exchange(vouch_callbacks_, {})) callback(true);
}

void DurableSigner::make_progress() {
  if (consensus_.is_signer_lost() || !consensus_.is_signer_unconfirmed()) {
    for (const auto& callback : std::exchange(vouch_callbacks_, {})) callback(false);
  }
  if (is_saving_ || consensus_.is_signer_lost()) return;
  if (consensus_.is_signer_unconfirmed()) confirm_state();
  // A term without a vote promises nothing, so it is saved only along with a promise.
  const SignerState& state = consensus_.get_signer_state();
  const SignerState& saved_state = consensus_.get_saved_signer_state();
  if (state.mark != saved_state.mark || state.highest_signed != saved_state.highest_signed ||
      (state.vote != no_replica && state != saved_state) ||
      saved_state.term < std::min(required_term_, state.term)) {
    save_state();
  }
}

PendingBackup DurableSigner::prepare_trace_backup() {
  PendingBackup backup = runtime_.environment.get_trace_sink().prepare_backup();
  if (backup.sync_trace) runtime_.environment.increment_counter("signer_waited_for_trace");
  return backup;
}

void DurableSigner::save_state() {
  is_saving_ = true;
  save_start_time_ = runtime_.get_time();
  runtime_.submit_job(
      JobQueue::signer,
      [this, state = consensus_.get_signer_state(), backup = prepare_trace_backup()]() -> Completion {
        signer_.save_state(state, finish_trace_backup(backup));
        return [this, state] {
          is_saving_ = false;
          runtime_.record_stage("signer_sync", save_start_time_);
          if (consensus_.is_signer_lost()) return;
          // The disk now differs from the saved state that Consensus knows, until a save completes
          // with the current state.
          if (state == consensus_.get_signer_state()) {
            consensus_.save_signer();
          } else {
            save_state();
          }
        };
      });
}

}  // namespace lemark
