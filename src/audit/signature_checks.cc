#include "audit/signature_checks.h"

#include "common/error.h"

namespace lemark {
namespace {

// How far signature checks may trail execution.
constexpr size_t max_running_check_count = 1024;
constexpr size_t check_group_size = 16;
static_assert(check_group_size <= max_running_check_count);

}  // namespace

ReplicaSignatureChecks::ReplicaSignatureChecks(WorkerPool& pool, AuditedLedger& ledger)
    : ledger_(ledger), groups_(pool, check_group_size) {}

void ReplicaSignatureChecks::check_election(const SharedConfigurationState& state,
                                            const ElectionCertificate& election) {
  const auto verify_signatures = [state, election] {
    const Configuration& configuration =
        state->history.get_electing_configuration(election.ballot.checkpoint);
    return verify_votes(configuration, election, [&](ReplicaSet voters) {
      return contains_majority(voters, configuration.get_voters());
    });
  };
  checks_.push_back({ledger_.last_index + 1, groups_.add_task(verify_signatures)});
}

void ReplicaSignatureChecks::check_proposal(const SharedConfigurationState& state,
                                            const CheckpointProposal& proposal, const Ballot& ballot) {
  const auto verify_signature = [state, proposal, ballot] {
    const Configuration& configuration = state->history.get_electing_configuration(ballot.checkpoint);
    return verify_replica_signatures(configuration,
                                     encode_proposal_statement(configuration.origin, proposal.checkpoint),
                                     {{ballot.candidate, proposal.signature}});
  };
  checks_.push_back({ledger_.get_last_checkpoint().id.index + 1, groups_.add_task(verify_signature)});
}

void ReplicaSignatureChecks::check_skip_attestation(const SharedConfigurationState& state, const Frame& frame,
                                                    std::span<const SharedBatch> batches,
                                                    const Ballot& ballot) {
  const auto verify_signature = [state, ballot, signature = frame.skip_attestation.value().signature,
                                 statement =
                                     encode_skip_statement(state->configuration.origin, frame, batches)] {
    return verify_replica_signatures(state->history.get_electing_configuration(ballot.checkpoint), statement,
                                     {{ballot.candidate, signature}});
  };
  checks_.push_back({frame.header.first_index, groups_.add_task(verify_signature)});
}

void ReplicaSignatureChecks::check_certificate(const SharedConfigurationState& state,
                                               const CommitCertificate& certificate) {
  const Checkpoint& checkpoint = certificate.checkpoint;
  if (checkpoint.id.index > ledger_.last_index) return;  // It precedes a gap that a snapshot made.
  if (is_contradicted(checkpoint)) {
    throw_error(ErrorCode::corrupt_data, "the stored certificate of {} is for another ledger",
                format_transaction_id(checkpoint.id));
  }
  const auto verify_signatures = [state, certificate] {
    return verify_commit_certificate(state->history.get_certifying_configuration(certificate.checkpoint),
                                     certificate);
  };
  checks_.push_back({ledger_.last_index + 1, groups_.add_task(verify_signatures), checkpoint});
}

void ReplicaSignatureChecks::check_embedded_certificate(const SharedConfigurationState& state,
                                                        const CommitCertificate& certificate) {
  if (is_contradicted(certificate.checkpoint)) return report_embedded_certificate(ledger_.last_index);
  check_certificate(state, certificate);
  checks_.back().is_embedded = true;
}

bool ReplicaSignatureChecks::is_contradicted(const Checkpoint& checkpoint) const {
  return checkpoint.id.index >= ledger_.start_index && !ledger_.holds_checkpoint(checkpoint);
}

bool ReplicaSignatureChecks::collect_old_checks() {
  bool are_signatures_valid = true;
  while (checks_.size() > max_running_check_count) are_signatures_valid &= collect_check();
  return are_signatures_valid;
}

void ReplicaSignatureChecks::collect_all_checks() {
  groups_.start_group();
  while (!checks_.empty()) collect_check();
}

bool ReplicaSignatureChecks::collect_check() {
  RunningCheck check = std::move(checks_.front());
  checks_.pop_front();
  try {
    const ReplicaSet signers = check.signers.get();
    if (!check.certified_checkpoint) return true;
    if (const LogIndex index = check.certified_checkpoint->id.index; index >= ledger_.start_index) {
      ledger_.add_signers(ledger_.locate_checkpoint(index), signers);
    } else {
      ledger_.earlier_certificates.push_back({*check.certified_checkpoint, signers});
    }
    return true;
  } catch (const Error& error) {
    if (check.is_embedded) {
      report_embedded_certificate(check.index - 1);
    } else {
      ledger_.problems.push_back({error.what(), check.index});
    }
    return check.is_embedded;
  }
}

void ReplicaSignatureChecks::report_embedded_certificate(LogIndex last_index) {
  if (std::exchange(has_forged_embedded_certificate_, true)) return;
  ledger_.warnings.push_back(
      {fmt::format("the frame that ends at index {} embeds a forged certificate", last_index)});
}

}  // namespace lemark
