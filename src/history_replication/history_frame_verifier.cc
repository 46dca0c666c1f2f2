#include "history_replication/history_frame_verifier.h"

#include <set>

#include "common/codec.h"
#include "ledger/configuration_state.h"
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

bool is_appended(const TransferResult& result) { return result.disposition == Disposition::appended; }

bool has_skipped_transfer(const Frame& frame) {
  return !std::ranges::all_of(decode_results(frame.results.get_view()), is_appended);
}

void visit_batches(
    const Frame& frame,
    const std::function<void(const SharedBatch&, std::span<const TransferResult>)>& visit_batch) {
  const std::vector<TransferResult> results = decode_results(frame.results.get_view());
  std::span<const TransferResult> remaining_results = results;
  for (const SharedBatch& batch : decompress_batches(frame.batches)) {
    const size_t result_count = std::min(batch->items.size(), remaining_results.size());
    visit_batch(batch, remaining_results.first(result_count));
    remaining_results = remaining_results.subspan(result_count);
  }
}

[[noreturn]] void throw_impossible_result(const Frame& frame) {
  throw_error(ErrorCode::bad_signature,
              "the frame at index {} states an impossible result of a skipped transfer",
              frame.header.first_index);
}

// True if some state of the ledger gives `stated` for the transfer at `offset` in `batch`, before version 4.
bool is_possible_result(const FrameHeader& header, const SignedBatch& batch, size_t offset,
                        const TransferResult& stated) {
  const Timestamp created_at = batch.items[offset].fields.created_at;
  const bool is_in_future = created_at > header.ledger_time &&
                            created_at - header.ledger_time > static_cast<Timestamp>(max_clock_skew.count());
  const int64_t detail = stated.result.detail;
  switch (stated.disposition) {
    case Disposition::appended:
      return true;
    case Disposition::retry:
      return stated.result == ExecutionResult{.detail = detail} && !is_in_future && detail > 0 &&
             std::cmp_less_equal(detail, header.get_last_id().index);
    case Disposition::too_old:
      return stated.result == ExecutionResult{} && created_at < header.ledger_time;
    case Disposition::in_future:
      return stated.result == ExecutionResult{} && is_in_future;
    case Disposition::check_expired:
      return stated.result == ExecutionResult{} && !is_in_future &&
             (batch.check_time || batch.has_conditions);
    case Disposition::unauthorized:
      return stated.result == ExecutionResult{};
    default:
      return false;
  }
}

// The signature commitment in any leaf covers its whole batch.
void verify_skipped_batches(std::string_view origin, const Frame& frame) {
  std::vector<SharedBatch> skipped_batches;
  visit_batches(frame, [&](const SharedBatch& batch, std::span<const TransferResult> results) {
    if (std::ranges::none_of(results, is_appended)) skipped_batches.push_back(batch);
  });
  verify_batch_signatures(origin, skipped_batches, run_serial_loop);
}

void verify_unattested_results(const Frame& frame) {
  visit_batches(frame, [&](const SharedBatch& batch, std::span<const TransferResult> results) {
    for (size_t offset = 0; offset < results.size(); ++offset) {
      if (!is_possible_result(frame.header, *batch, offset, results[offset])) throw_impossible_result(frame);
    }
  });
}

void verify_authorization(const Configuration& configuration, const Frame& frame) {
  visit_batches(frame, [&](const SharedBatch& batch, std::span<const TransferResult> results) {
    const size_t expected_count = is_batch_authorized(configuration, *batch) ? 0 : results.size();
    if (std::cmp_not_equal(
            std::ranges::count(results, Disposition::unauthorized, &TransferResult::disposition),
            expected_count))
      throw_impossible_result(frame);
  });
}

bool may_change_configuration(const Frame& frame) {
  return std::ranges::any_of(frame.control_entries, [](const ControlEntry& entry) {
    return entry.kind == EntryKind::governance || entry.kind == EntryKind::configuration;
  });
}

}  // namespace

void HistoryFrameVerifier::verify_frame(const SharedFrame& frame) {
  const LogIndex index = frame->header.first_index;
  if (version_4_index_ && (frame->version >= format_version_4) != (index >= *version_4_index_)) {
    throw_error(ErrorCode::bad_signature,
                "the frame at index {} has version {}, but version 4 starts at index {}", index,
                frame->version, *version_4_index_);
  }
  if (version_5_index_ != 0 && (frame->version >= format_version_5) != (index >= version_5_index_)) {
    throw_error(ErrorCode::bad_signature,
                "the frame at index {} has version {}, but version 5 starts at index {}", index,
                frame->version, version_5_index_);
  }
  verify_previous_term(*frame);
  if (frame->proposal) verify_proposal(*frame->proposal);
  if (may_change_configuration(*frame)) {
    current_configuration_ = nullptr;
    pending_frames_.clear();
  }
  if (frame->proposal)
    current_configuration_ =
        configurations_->find_configuration(frame->proposal->checkpoint.configuration_number);
  const bool has_skips = has_skipped_transfer(*frame);
  if (has_skips) verify_skipped_batches(configurations_->get_origin(index), *frame);
  if (frame->version >= format_version_4) {
    if (has_skips || frame->skip_attestation) verify_attested_skips(*frame);
  } else if (has_skips) {
    verify_unattested_results(*frame);
    pending_frames_.push_back(frame);
  }
  if (current_configuration_ == nullptr) return;
  for (const SharedFrame& pending_frame : std::exchange(pending_frames_, {}))
    verify_authorization(*current_configuration_, *pending_frame);
}

void HistoryFrameVerifier::verify_proposal(const CheckpointProposal& proposal) {
  const Checkpoint& checkpoint = proposal.checkpoint;
  if (proposal.signature == Signature{} && configurations_->is_resume_checkpoint(checkpoint)) return;
  if (!is_leader_signature(
          encode_proposal_statement(configurations_->get_origin(checkpoint.id.index), checkpoint),
          proposal.signature)) {
    throw_error(ErrorCode::bad_signature, "the leader's signature of checkpoint {} does not verify",
                format_transaction_id(checkpoint.id));
  }
}

void HistoryFrameVerifier::verify_attested_skips(const Frame& frame) {
  const LogIndex index = frame.header.first_index;
  const std::vector<SharedBatch> batches = decompress_batches(frame.batches);
  if (!check_skip_attestation(frame, batches) ||
      !is_leader_signature(encode_skip_statement(configurations_->get_origin(index), frame, batches),
                           frame.skip_attestation.value().signature)) {
    throw_error(ErrorCode::bad_signature,
                "no leader has signed the skipped transfers of the frame at index {}", index);
  }
}

// Segments are rebuilt from the newest to the oldest, so the term's election is not known yet. Any replica's
// signature suffices, because a signer signs a frame only for a term that it leads.
bool HistoryFrameVerifier::is_leader_signature(ByteView statement, const Signature& signature) {
  const auto is_signer = [&](const Configuration& configuration, ReplicaId replica) {
    return describe_failure([&] {
             verify_replica_signatures(configuration, statement, {{replica, signature}});
           })
        .empty();
  };
  if (leader_configuration_ != nullptr && is_signer(*leader_configuration_, leader_)) return true;
  std::set<PublicKey> tried_keys;
  const std::vector<const Configuration*> configurations = configurations_->list_configurations();
  for (auto configuration = configurations.rbegin(); configuration != configurations.rend();
       ++configuration) {
    for (const ReplicaRecord& replica : (*configuration)->replicas) {
      if (!tried_keys.insert(replica.public_key).second || !is_signer(**configuration, replica.id)) continue;
      leader_configuration_ = *configuration;
      leader_ = replica.id;
      return true;
    }
  }
  return false;
}

}  // namespace lemark
