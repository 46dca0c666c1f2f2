#include "tools/audit/comparison.h"

#include <set>

#include "common/error.h"
#include "common/file.h"
#include "receipt/receipt.h"

namespace lemark {
namespace {

std::span<const AuditedCheckpoint> get_branch(const AuditedLedger& ledger, size_t position) {
  return std::span(ledger.checkpoints).subspan(position);
}

ReplicaSet collect_signers(std::span<const AuditedCheckpoint> checkpoints) {
  ReplicaSet signers = 0;
  for (const AuditedCheckpoint& entry : checkpoints) signers |= entry.signers;
  return signers;
}

// Finds those who co-signed on `signed_side`, and in the next election of `voted_side` voted against that.
void blame_votes(const AuditedLedger& signed_side, const AuditedLedger& voted_side, size_t fork_position,
                 Finding& finding) {
  const LogIndex common_index = signed_side.checkpoints[fork_position - 1].checkpoint.id.index;
  for (const auto& [checkpoint, signers] : get_branch(signed_side, fork_position)) {
    const auto election = voted_side.elections.upper_bound(checkpoint.id.term);
    if (election == voted_side.elections.end()) return;
    const Ballot& ballot = election->second.ballot;
    if (ballot.checkpoint.id >= checkpoint.id || ballot.checkpoint.id.index < common_index) continue;
    // A leader of a term in between, on a third branch, could have released an honest signer. So could the
    // elected leader itself, and then have added that signer's vote to those that it won with.
    const ReplicaSet overlap = signers & collect_replicas(election->second.votes);
    const bool is_proof = ballot.term == checkpoint.id.term + 1 && std::has_single_bit(overlap);
    (is_proof ? finding.culprits : finding.suspects) |= overlap;
  }
}

void compare_pair(const AuditedLedger& first, const AuditedLedger& second, Comparison& comparison) {
  const auto [first_end, second_end] =
      std::ranges::mismatch(first.checkpoints, second.checkpoints, {}, &AuditedCheckpoint::checkpoint,
                            &AuditedCheckpoint::checkpoint);
  if (first_end == first.checkpoints.end() || second_end == second.checkpoints.end()) return;
  Finding finding = assign_blame(first, second, first_end - first.checkpoints.begin());
  const bool is_fork = std::min(first.commit_index, second.commit_index) >= finding.index;
  if (!is_fork && finding.culprits == 0) return;  // An uncommitted tail that a later leader replaced.
  finding.message = fmt::format("{} and {} {}", first.directory.string(), second.directory.string(),
                                is_fork ? "have committed different entries" : "hold conflicting signatures");
  comparison.problems.push_back(std::move(finding));
}

void check_receipt(const std::filesystem::path& path, std::vector<AuditedLedger>& ledgers,
                   AuditedLedger& longest, Comparison& comparison) {
  const CommitCertificate certificate =
      verify_receipt(*longest.history, read_text_file(path, max_receipt_bytes)).certificate;
  const Checkpoint& checkpoint = certificate.checkpoint;
  const ReplicaSet signers = collect_replicas(certificate.signatures);
  size_t holder_count = 0;
  for (AuditedLedger& ledger : ledgers)
    holder_count += ledger.try_add_certificate(checkpoint, signers) ? 1 : 0;
  if (holder_count > 0) {
    ++comparison.receipt_count;
    return;
  }
  const size_t position = longest.locate_checkpoint(checkpoint.id.index);
  const bool is_contradicted = checkpoint.id.index <= longest.commit_index;
  comparison.problems.push_back(
      {.message = fmt::format("{} is certified at {}, but the ledger {}", path.string(),
                              format_transaction_id(checkpoint.id),
                              is_contradicted ? "has committed other entries" : "ends before that"),
       .index = is_contradicted ? std::nullopt : std::optional(longest.commit_index + 1),
       .suspects = is_contradicted ? signers & collect_signers(get_branch(longest, position).first(1)) : 0});
}

std::vector<std::filesystem::path> list_receipts(const std::vector<std::filesystem::path>& paths) {
  std::vector<std::filesystem::path> receipts;
  for (const std::filesystem::path& path : paths) {
    if (!std::filesystem::is_directory(path)) {
      receipts.push_back(path);
      continue;
    }
    for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
      if (entry.is_regular_file()) receipts.push_back(entry.path());
    }
  }
  return receipts;
}

// A replica may lag, but it must hold what it has co-signed. Only a directory's name says whose it is.
void check_length(const AuditedLedger& ledger, const AuditedLedger& longest, Comparison& comparison) {
  const auto common_end =
      std::ranges::mismatch(longest.checkpoints, ledger.checkpoints, {}, &AuditedCheckpoint::checkpoint,
                            &AuditedCheckpoint::checkpoint)
          .in1;
  const LogIndex first_missing_index = std::prev(common_end)->checkpoint.id.index + 1;
  if (!ledger.problems.empty() || first_missing_index > longest.commit_index ||
      ledger.commit_index >= first_missing_index)
    return;
  const std::string name = ledger.directory.filename();
  const auto owner = capture_error([&] { return parse_replica_name(name); });
  const bool is_archive = !std::filesystem::exists(ledger.directory / "log");
  const bool has_lost_entries =
      std::holds_alternative<ReplicaId>(owner)
          ? contains_replica(collect_signers({common_end, longest.checkpoints.end()}),
                             std::get<ReplicaId>(owner))
          : !is_archive && ledger.transfer_count < longest.transfer_count;
  (has_lost_entries ? comparison.problems : comparison.warnings)
      .push_back({fmt::format("{} {} the committed entries {} to {}", ledger.directory.string(),
                              has_lost_entries ? "has lost" : "has not yet received", first_missing_index,
                              longest.commit_index),
                  first_missing_index});
}

}  // namespace

Finding assign_blame(const AuditedLedger& first, const AuditedLedger& second, size_t fork_position) {
  Finding finding{.index = first.checkpoints[fork_position - 1].checkpoint.id.index + 1};
  std::set<Term> first_terms;
  for (const AuditedCheckpoint& entry : get_branch(first, fork_position))
    first_terms.insert(entry.checkpoint.id.term);
  for (const AuditedCheckpoint& entry : get_branch(second, fork_position)) {
    const Term term = entry.checkpoint.id.term;
    if (first_terms.erase(term) == 0) continue;
    const ElectionCertificate& first_election = first.elections.at(term);
    const ElectionCertificate& second_election = second.elections.at(term);
    finding.culprits |=
        first_election.ballot.candidate == second_election.ballot.candidate
            ? to_replica_set(first_election.ballot.candidate)
            : collect_replicas(first_election.votes) & collect_replicas(second_election.votes);
  }
  // After an equivocation, honest replicas on one branch may vote for the other, so votes prove nothing.
  if (finding.culprits != 0) return finding;
  blame_votes(first, second, fork_position, finding);
  blame_votes(second, first, fork_position, finding);
  finding.suspects &= ~finding.culprits;
  return finding;
}

Comparison compare_ledgers(std::vector<AuditedLedger>& ledgers,
                           const std::vector<std::filesystem::path>& receipt_paths) {
  Comparison comparison;
  AuditedLedger& longest = *std::ranges::max_element(ledgers, {}, &AuditedLedger::commit_index);
  for (const std::filesystem::path& path : list_receipts(receipt_paths)) {
    try {
      check_receipt(path, ledgers, longest, comparison);
    } catch (const Error& error) {
      comparison.problems.push_back({fmt::format("{} does not verify: {}", path.string(), error.what())});
    }
  }
  for (auto ledger = ledgers.begin(); ledger != ledgers.end(); ++ledger) {
    for (auto other = std::next(ledger); other != ledgers.end(); ++other)
      compare_pair(*ledger, *other, comparison);
    check_length(*ledger, longest, comparison);
  }
  return comparison;
}

}  // namespace lemark
