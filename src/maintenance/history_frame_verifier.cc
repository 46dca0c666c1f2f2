#include "maintenance/history_frame_verifier.h"

#include <set>

#include "common/codec.h"
#include "ledger/frame_check.h"
#include "receipt/batch_signatures.h"

namespace lemark {
namespace {

// The leaf of a term start has the ballot, which names the previous entry.
void verify_previous_term(const Frame& frame) {
  Checkpoint previous_checkpoint;
  if (!frame.control_entries.empty() && frame.control_entries.front().kind == EntryKind::term_start)
    previous_checkpoint =
        decode_value<ElectionCertificate>(frame.control_entries.front().body).ballot.checkpoint;
  parse_term_start(frame, previous_checkpoint);
}

// The signature commitment in any leaf covers its whole batch.
void verify_skipped_batches(std::string_view origin, const Frame& frame) {
  const std::vector<TransferResult> results = decode_results(frame.results.get_view());
  const auto is_appended = [](const TransferResult& result) {
    return result.disposition == Disposition::appended;
  };
  if (std::ranges::all_of(results, is_appended)) return;
  std::vector<SharedBatch> skipped_batches;
  std::span<const TransferResult> remaining_results = results;
  for (const SharedBatch& batch : decompress_batches(frame.batches)) {
    const size_t result_count = std::min(batch->items.size(), remaining_results.size());
    if (std::ranges::none_of(remaining_results.first(result_count), is_appended))
      skipped_batches.push_back(batch);
    remaining_results = remaining_results.subspan(result_count);
  }
  verify_batch_signatures(origin, skipped_batches, run_serial_loop);
}

}  // namespace

void HistoryFrameVerifier::verify_frame(const Frame& frame) {
  verify_previous_term(frame);
  if (frame.proposal) verify_proposal(*frame.proposal);
  verify_skipped_batches(configurations_->get_genesis().origin, frame);
}

// Segments are rebuilt from the newest to the oldest, so the term's election is not known yet. Any replica's
// signature suffices, because a signer signs a proposal only for a term that it leads.
void HistoryFrameVerifier::verify_proposal(const CheckpointProposal& proposal) {
  const Checkpoint& checkpoint = proposal.checkpoint;
  if (proposal.signature == Signature{} && configurations_->is_resume_checkpoint(checkpoint)) return;
  const Bytes statement = encode_proposal_statement(configurations_->get_genesis().origin, checkpoint);
  const auto is_signer = [&](const Configuration& configuration, ReplicaId replica) {
    return describe_failure([&] {
             verify_replica_signatures(configuration, statement, {{replica, proposal.signature}});
           })
        .empty();
  };
  if (leader_configuration_ != nullptr && is_signer(*leader_configuration_, leader_)) return;
  std::set<PublicKey> tried_keys;
  const std::vector<const Configuration*> configurations = configurations_->list_configurations();
  for (auto configuration = configurations.rbegin(); configuration != configurations.rend();
       ++configuration) {
    for (const ReplicaRecord& replica : (*configuration)->replicas) {
      if (!tried_keys.insert(replica.public_key).second || !is_signer(**configuration, replica.id)) continue;
      leader_configuration_ = *configuration;
      leader_ = replica.id;
      return;
    }
  }
  throw_error(ErrorCode::bad_signature, "the leader's signature of checkpoint {} does not verify",
              format_transaction_id(checkpoint.id));
}

}  // namespace lemark
