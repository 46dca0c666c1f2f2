#include "tools/audit/comparison.h"

#include <set>

#include "common/error.h"
#include "common/file.h"
#include "common/text.h"
#include "receipt/receipt.h"
#include "tools/audit/discarded_entries.h"
#include "tools/common/receipt_files.h"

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

// Governors decide on a resume checkpoint, so a branch is evidence against replicas only up to there.
AuditedLedger cut_branch_at_recovery(AuditedLedger ledger, size_t fork_position) {
  const auto resume_index =
      std::ranges::lower_bound(ledger.resume_indexes, ledger.checkpoints[fork_position].checkpoint.id.index);
  if (resume_index != ledger.resume_indexes.end())
    ledger.checkpoints.resize(ledger.locate_checkpoint(*resume_index));
  return ledger;
}

void compare_pair(const AuditedLedger& first, const AuditedLedger& second, Comparison& comparison) {
  const auto [first_end, second_end] =
      std::ranges::mismatch(first.checkpoints, second.checkpoints, {}, &AuditedCheckpoint::checkpoint,
                            &AuditedCheckpoint::checkpoint);
  if (first_end == first.checkpoints.end() || second_end == second.checkpoints.end()) return;
  const size_t position = first_end - first.checkpoints.begin();
  // Two recoveries can resume from the same checkpoint.
  const size_t common_count = count_common_recoveries(*first.history, *second.history);
  if (common_count < first.resume_indexes.size() &&
      first.resume_indexes[common_count] == std::prev(first_end)->checkpoint.id.index)
    return;
  const AuditedLedger first_side = cut_branch_at_recovery(first, position);
  const AuditedLedger second_side = cut_branch_at_recovery(second, position);
  Finding finding = assign_blame(first_side, second_side, position);
  const bool is_fork = collect_signers(get_branch(first_side, position)) != 0 &&
                       collect_signers(get_branch(second_side, position)) != 0;
  if (!is_fork && finding.culprits == 0) return;  // An uncommitted tail that a later leader replaced.
  finding.message = fmt::format("{} and {} {}", first.directory.string(), second.directory.string(),
                                is_fork ? "have committed different entries" : "hold conflicting signatures");
  comparison.problems.push_back(std::move(finding));
}

// Names the transfer of a receipt that verified before one of the recoveries in `history`.
std::optional<std::string> describe_revoked_receipt(const ConfigurationHistory& history,
                                                    std::string_view text) {
  ConfigurationHistory earlier_history(history.get_genesis());
  for (const Recovery& recovery : list_recoveries(history)) {
    while (earlier_history.get_latest().number + 1 < recovery.configuration_number)
      earlier_history.append_link(history.get_link(earlier_history.get_latest().number + 1));
    const auto result = capture_error([&] { return verify_receipt(earlier_history, text); });
    const auto* receipt = std::get_if<VerifiedReceipt>(&result);
    if (receipt == nullptr) continue;
    const Leaf leaf = parse_leaf(receipt->leaf);
    const auto* transfer = std::get_if<TransferBody>(&leaf.body);
    if (transfer == nullptr || !is_discarded(leaf.id, recovery.resume_id)) break;
    return fmt::format(
        "transaction {}, reference {} of {}, was discarded by the recovery that resumed from {}",
        format_transaction_id(leaf.id), quote_text(transfer->fields.reference), transfer->fields.member,
        format_transaction_id(recovery.resume_id));
  }
  return std::nullopt;
}

// Counts the `receipt_count` receipts of `path` under `certificate`, or reports that no ledger holds them.
void check_certificate(const std::filesystem::path& path, const CommitCertificate& certificate,
                       uint64_t receipt_count, std::vector<AuditedLedger>& ledgers, AuditedLedger& longest,
                       Comparison& comparison) {
  const Checkpoint& checkpoint = certificate.checkpoint;
  const ReplicaSet signers = collect_replicas(certificate.signatures);
  size_t holder_count = 0;
  for (AuditedLedger& ledger : ledgers)
    holder_count += ledger.try_add_certificate(checkpoint, signers) ? 1 : 0;
  if (holder_count > 0) {
    comparison.receipt_count += receipt_count;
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

void check_receipt_file(const std::filesystem::path& path, const ConfigurationHistory& history,
                        std::vector<AuditedLedger>& ledgers, AuditedLedger& longest, Comparison& comparison) {
  if (is_journal_path(path)) {
    return read_journal(history, path, [&](const JournalRecord& record) {
      check_certificate(path, *record.range.certificate, record.count, ledgers, longest, comparison);
    });
  }
  const std::string text = read_text_file(path, max_receipt_bytes);
  const auto receipt = capture_error([&] { return verify_receipt(history, text); });
  if (const auto* error = std::get_if<Error>(&receipt))
    throw Error(error->get_code(), describe_revoked_receipt(history, text).value_or(error->what()));
  check_certificate(path, std::get<VerifiedReceipt>(receipt).certificate, 1, ledgers, longest, comparison);
}

// A replica may lag, but it must hold what it has co-signed. Only a directory's name says whose it is.
void check_length(const AuditedLedger& ledger, const AuditedLedger& longest, Comparison& comparison) {
  // The disk of a replica that a recovery replaced cannot have the later entries.
  const std::vector<Recovery> recoveries = list_recoveries(*longest.history);
  const size_t common_count = count_common_recoveries(*longest.history, *ledger.history);
  const bool reaches_recovery = common_count < recoveries.size() &&
                                (ledger.last_index + 1 >= recoveries[common_count].resume_id.index ||
                                 find_discarded_tail(*longest.history, ledger));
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
          : !is_archive && !reaches_recovery && ledger.transfer_count < longest.transfer_count;
  if (reaches_recovery && !has_lost_entries) return;
  (has_lost_entries ? comparison.problems : comparison.warnings)
      .push_back({fmt::format("{} {} the committed entries {} to {}", ledger.directory.string(),
                              has_lost_entries ? "has lost" : "has not yet received", first_missing_index,
                              longest.commit_index),
                  first_missing_index});
}

void report_discarded_tail(const DiscardedTail& tail, const AuditedLedger& ledger,
                           const ConfigurationHistory& known_configurations, Comparison& comparison) {
  if (tail.has_other_recovery &&
      known_configurations.find_resume_checkpoint(tail.recovery.configuration_number - 1) == nullptr) {
    comparison.problems.push_back(
        {fmt::format(
             "{} follows another disaster recovery than the other directories; pass the current --history",
             ledger.directory.string()),
         tail.first_index});
  } else {
    comparison.warnings.push_back({describe_discarded_tail(tail, ledger), tail.first_index});
  }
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
                           const std::vector<std::filesystem::path>& receipt_paths,
                           const ConfigurationHistory& known_configurations) {
  Comparison comparison;
  const ConfigurationHistory& current_history = select_current_configurations(known_configurations, ledgers);
  const auto get_progress = [&](const AuditedLedger& ledger) {
    return std::pair(count_common_recoveries(current_history, *ledger.history), ledger.commit_index);
  };
  AuditedLedger& longest = *std::ranges::max_element(ledgers, {}, get_progress);
  const bool is_longest_current = get_progress(longest).first == list_recoveries(current_history).size();
  for (const std::filesystem::path& path : list_receipt_files(receipt_paths)) {
    try {
      check_receipt_file(path, is_longest_current ? *longest.history : current_history, ledgers, longest,
                         comparison);
    } catch (const Error& error) {
      comparison.problems.push_back({fmt::format("{} does not verify: {}", path.string(), error.what())});
    }
  }
  for (auto ledger = ledgers.begin(); ledger != ledgers.end(); ++ledger) {
    for (auto other = std::next(ledger); other != ledgers.end(); ++other)
      compare_pair(*ledger, *other, comparison);
    check_length(*ledger, longest, comparison);
    if (const auto tail = find_discarded_tail(current_history, *ledger))
      report_discarded_tail(*tail, *ledger, known_configurations, comparison);
  }
  return comparison;
}

}  // namespace lemark
