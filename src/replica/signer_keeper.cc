#include "replica/signer_keeper.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "replica/leader_monitor.h"
#include "replica/replicated_log.h"

namespace lemark {

Bytes encode_nonce_entry(ReplicaId replica, uint64_t nonce) { return encode_fields(replica, nonce); }

SignerKeeper::SignerKeeper(ReplicaContext& context)
    : context_(context), signer_(context.environment.get_file_system(), context.options.signer_directory) {
  const auto configuration = context.get_configuration();
  const ReplicaRecord* record = configuration->find_replica(context.get_self());
  if (record->public_key != signer_.get_key().get_public_key()) {
    throw_error(ErrorCode::invalid_argument, "the key in {} is not the key of {} in the configuration",
                context.options.signer_directory.string(), format_replica_name(record->id));
  }
  if (const auto& state = signer_.get_initial_state()) {
    context.consensus.restart(*state);
    return;
  }
  spdlog::warn("the signer state is missing, corrupt or a copy; recovering through a nonce entry");
  context.environment.increment_counter("signer_lost_at_start");
  context.consensus.lose_signer(context.environment.draw_random_number(), /*is_restart=*/true, {});
}

void SignerKeeper::check_freshness(const CommitCertificate& certificate, ReplicaSet signers,
                                   const Cause& cause) {
  Consensus& consensus = context_.consensus;
  // Every replica is new after a disaster recovery, so an earlier certificate says nothing about its state.
  if (consensus.is_signer_lost() || certificate.checkpoint.id.index <= consensus.get_resume_index()) return;
  const bool is_behind_own_signature =
      contains_replica(signers, context_.get_self()) &&
      certificate.checkpoint.id > consensus.get_signer_state().highest_signed;
  // An unused state may have replaced one that made promises, unless the ledger is new too.
  if (!is_behind_own_signature && !consensus.is_signer_unused()) return;
  spdlog::info("the signer state predates the certificate of {}; recovering through a nonce entry",
               format_transaction_id(certificate.checkpoint.id));
  context_.environment.increment_counter(is_behind_own_signature ? "signer_behind_own_signature"
                                                                 : "signer_unused");
  consensus.lose_signer(context_.environment.draw_random_number(), /*is_restart=*/false, cause);
  context_.submit_job(Lane::signer, [this] {
    signer_.discard_state();
    return Completion();
  });
}

void SignerKeeper::erase_key() {
  spdlog::warn("governors have removed this replica; erasing its key");
  context_.submit_job(Lane::signer, [&file_system = context_.environment.get_file_system(),
                                     directory = context_.options.signer_directory] {
    Signer::erase_key(file_system, directory);
    return Completion();
  });
}

void SignerKeeper::find_nonce(const Frame& frame, const Cause& cause) {
  Consensus& consensus = context_.consensus;
  if (!consensus.is_signer_lost() || consensus.get_nonce_index() != 0) return;
  const Bytes expected_body = encode_nonce_entry(context_.get_self(), consensus.get_nonce());
  for (size_t offset = 0; offset < frame.control_entries.size(); ++offset) {
    const ControlEntry& entry = frame.control_entries[offset];
    if (entry.kind == EntryKind::nonce && entry.body == expected_body) {
      consensus.find_nonce({frame.header.term, frame.header.first_index + offset}, cause);
      return;
    }
  }
}

bool SignerKeeper::is_awaiting_sync() const {
  const Consensus& consensus = context_.consensus;
  const LogIndex commit_index = consensus.get_commit_id().index;
  return consensus.is_signer_lost() && consensus.get_nonce_index() != 0 &&
         consensus.get_nonce_index() <= commit_index && consensus.get_durable_id().index < commit_index;
}

void SignerKeeper::handle_tick() {
  const Consensus& consensus = context_.consensus;
  const ReplicaId leader = context_.leader_monitor->get_leader();
  if (!consensus.is_signer_lost() || consensus.get_nonce_index() != 0 || leader == no_replica) return;
  if (context_.get_time() < next_nonce_request_time_) return;
  next_nonce_request_time_ = context_.get_time() + context_.options.election_timeout;
  context_.send_message(leader, NonceRequest{consensus.get_nonce()});
}

void SignerKeeper::make_progress() {
  Consensus& consensus = context_.consensus;
  if (consensus.can_restore_signer(context_.log->get_commit_signers())) {
    consensus.restore_signer(context_.log->get_commit_signers());
    spdlog::info("restored the signer state at {}", format_transaction_id(consensus.get_commit_id()));
  }
  if (is_saving_ || consensus.is_signer_lost()) return;
  // A term without a vote promises nothing, so it is saved only along with a promise.
  const SignerState& state = consensus.get_signer_state();
  const SignerState& saved_state = consensus.get_saved_signer_state();
  if (state.mark != saved_state.mark || state.highest_signed != saved_state.highest_signed ||
      (state.vote != no_replica && state != saved_state) ||
      saved_state.term < std::min(required_term_, state.term)) {
    save_state();
  }
}

void SignerKeeper::save_state() {
  is_saving_ = true;
  context_.submit_job(Lane::signer, [this, state = context_.consensus.get_signer_state()]() -> Completion {
    signer_.save_state(state);
    return [this, state] {
      is_saving_ = false;
      Consensus& consensus = context_.consensus;
      if (consensus.is_signer_lost()) return;
      // The disk now differs from the saved state that Consensus knows, until a save completes
      // with the current state.
      if (state == consensus.get_signer_state()) {
        consensus.save_signer();
      } else {
        save_state();
      }
    };
  });
}

}  // namespace lemark
