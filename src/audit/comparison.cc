#include "audit/comparison.h"

#include <set>

#include "audit/discarded_entries.h"
#include "common/error.h"
#include "common/file.h"
#include "common/text.h"
#include "presentation/receipt_files.h"
#include "receipt/receipt.h"

namespace lemark {
namespace {

// The checkpoints of a ledger from a fork on.
struct Branch {
  const AuditedLedger& ledger;
  size_t begin = 0;
  size_t end = 0;
};

// Governors decide on a resume checkpoint, so a branch is evidence against replicas only up to there.
Branch get_branch(const AuditedLedger& ledger, size_t fork_position) {
  const auto resume_index =
      std::ranges::lower_bound(ledger.resume_indexes, ledger.get_checkpoint(fork_position).id.index);
  return {ledger, fork_position,
          resume_index == ledger.resume_indexes.end() ? ledger.checkpoints.size()
                                                      : ledger.locate_checkpoint(*resume_index)};
}

ReplicaSet collect_signers(const Branch& branch) {
  ReplicaSet signers = 0;
  for (size_t position = branch.begin; position < branch.end; ++position)
    signers |= branch.ledger.checkpoints.get_element(position).signers;
  return signers;
}

std::set<Term> collect_terms(const Branch& branch) {
  std::set<Term> terms;
  for (size_t position = branch.begin; position < branch.end; ++position)
    terms.insert(branch.ledger.get_checkpoint(position).id.term);
  return terms;
}

// Finds those who co-signed on `signed_side`, and in the next election of `voted_side` voted against that.
void blame_votes(const Branch& signed_side, const AuditedLedger& voted_side, Finding& finding) {
  const LogIndex common_index = signed_side.ledger.get_checkpoint(signed_side.begin - 1).id.index;
  for (size_t position = signed_side.begin; position < signed_side.end; ++position) {
    const auto [checkpoint, signers] = signed_side.ledger.checkpoints.get_element(position);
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

// Names the transfer of a receipt that verified before one of the recoveries in `history`.
std::optional<std::string> describe_revoked_receipt(const ConfigurationHistory& history,
                                                    std::string_view text) {
  for (const Recovery& recovery : list_recoveries(history)) {
    const ConfigurationHistory earlier_history = history.copy_prefix(recovery.configuration_number - 1);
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

// Returns whether a ledger holds the committed `checkpoint` of `path`, and reports it if none does.
bool check_checkpoint(const std::filesystem::path& path, const Checkpoint& checkpoint, ReplicaSet signers,
                      std::vector<AuditedLedger>& ledgers, Comparison& comparison) {
  const AuditedLedger& longest = *comparison.longest_ledger;
  if (checkpoint.id.index < longest.start_index) {
    comparison.problems.push_back(
        {fmt::format("{} is certified at {}, so an audit from entry {} on cannot check it", path.string(),
                     format_transaction_id(checkpoint.id), longest.start_index + 1)});
    return false;
  }
  size_t holder_count = 0;
  for (AuditedLedger& ledger : ledgers)
    holder_count += ledger.try_add_certificate(checkpoint, signers) ? 1 : 0;
  if (holder_count > 0) return true;
  const size_t position = longest.locate_checkpoint(checkpoint.id.index);
  const bool is_contradicted = checkpoint.id.index <= longest.commit_index;
  comparison.problems.push_back(
      {.message = fmt::format("{} is certified at {}, but the ledger {}", path.string(),
                              format_transaction_id(checkpoint.id),
                              is_contradicted ? "has committed other entries" : "ends before that"),
       .index = is_contradicted ? std::nullopt : std::optional(longest.commit_index + 1),
       .suspects = is_contradicted ? signers & collect_signers({longest, position, position + 1}) : 0});
  return false;
}

void check_receipt_file(const std::filesystem::path& path, const ConfigurationHistory& history,
                        std::vector<AuditedLedger>& ledgers, Comparison& comparison) {
  const auto check_certificate = [&](const CommitCertificate& certificate, uint64_t receipt_count) {
    if (check_checkpoint(path, certificate.checkpoint, collect_replicas(certificate.signatures), ledgers,
                         comparison))
      comparison.receipt_count += receipt_count;
  };
  if (is_journal_path(path)) {
    return read_journal(history, path, [&](const JournalRecord& record) {
      check_certificate(*record.range.certificate, record.count);
    });
  }
  const std::string text = read_text_file(path, max_receipt_bytes);
  const auto receipt = capture_error([&] { return verify_receipt(history, text); });
  if (const auto* error = std::get_if<Error>(&receipt))
    throw Error(error->get_code(), describe_revoked_receipt(history, text).value_or(error->what()));
  check_certificate(std::get<VerifiedReceipt>(receipt).certificate, 1);
}

// `rN.K` is the directory of a replica whose ID `lemark cluster replace` has reused.
std::optional<ReplicaId> parse_directory_owner(const std::filesystem::path& directory) {
  const bool has_number_suffix =
      directory.extension().string().find_first_not_of("0123456789", 1) == std::string::npos;
  const std::string name = has_number_suffix ? directory.stem() : directory.filename();
  const auto owner = capture_error([&] { return parse_replica_name(name); });
  return owner.index() == 0 ? std::optional(std::get<ReplicaId>(owner)) : std::nullopt;
}

// Whether the holder of `id` at the end of `ledger` has co-signed a checkpoint of `branch`.
bool has_cosigned(ReplicaId id, const AuditedLedger& ledger, const Branch& branch) {
  std::optional<PublicKey> key;
  for (const Configuration* configuration : ledger.history->list_configurations()) {
    if (const ReplicaRecord* replica = configuration->find_replica(id)) key = replica->public_key;
  }
  for (size_t position = branch.begin; position < branch.end; ++position) {
    const auto [checkpoint, signers] = branch.ledger.checkpoints.get_element(position);
    if (!contains_replica(signers, id)) continue;
    const Configuration* configuration =
        branch.ledger.history->find_configuration(checkpoint.configuration_number);
    const ReplicaRecord* signer = configuration != nullptr ? configuration->find_replica(id) : nullptr;
    if (!key || signer == nullptr || signer->public_key == *key) return true;
  }
  return false;
}

// Uncommitted tails count on neither side.
bool lacks_committed_transfer(const AuditedLedger& ledger, const AuditedLedger& longest) {
  const LogIndex common_index =
      std::min(ledger.last_index, longest.terms.find_common_entry(ledger.terms.list_run_ends(0)).index);
  const size_t position = longest.transfer_indexes.find_lower_bound(common_index + 1, std::identity());
  return position < longest.transfer_indexes.size() &&
         longest.transfer_indexes.get_element(position) <= longest.commit_index;
}

// A replica may lag, but it must hold what it has co-signed. Only a directory's name says whose it is.
void check_length(const AuditedLedger& ledger, const AuditedLedger& longest, Comparison& comparison) {
  // The disk of a replica that a recovery replaced cannot have the later entries.
  const std::vector<Recovery> recoveries = list_recoveries(*longest.history);
  const size_t common_count = count_common_recoveries(*longest.history, *ledger.history);
  const bool reaches_recovery = common_count < recoveries.size() &&
                                (ledger.last_index + 1 >= recoveries[common_count].resume_id.index ||
                                 find_discarded_tail(*longest.history, ledger));
  const size_t common_end = count_common_checkpoints(longest, ledger);
  const LogIndex first_missing_index = longest.get_checkpoint(common_end - 1).id.index + 1;
  if (!ledger.problems.empty() || first_missing_index > longest.commit_index ||
      ledger.commit_index >= first_missing_index)
    return;
  const std::optional<ReplicaId> owner = parse_directory_owner(ledger.directory);
  const bool is_archive = !std::filesystem::exists(ledger.directory / "log");
  const bool has_lost_entries =
      owner ? has_cosigned(*owner, ledger, {longest, common_end, longest.checkpoints.size()})
            : !is_archive && !reaches_recovery && lacks_committed_transfer(ledger, longest);
  if (reaches_recovery && !has_lost_entries) return;
  (has_lost_entries ? comparison.problems : comparison.warnings)
      .push_back({fmt::format("{} {} the committed entries {} to {}", ledger.directory.string(),
                              has_lost_entries ? "has lost" : "has not yet received", first_missing_index,
                              longest.commit_index),
                  first_missing_index});
}

}  // namespace

Finding assign_blame(const AuditedLedger& first, const AuditedLedger& second, size_t fork_position) {
  Finding finding{.index = first.get_checkpoint(fork_position - 1).id.index + 1};
  const Branch first_branch = get_branch(first, fork_position);
  const Branch second_branch = get_branch(second, fork_position);
  const std::set<Term> first_terms = collect_terms(first_branch);
  for (const Term term : collect_terms(second_branch)) {
    if (!first_terms.contains(term)) continue;
    const ElectionCertificate& first_election = first.elections.at(term);
    const ElectionCertificate& second_election = second.elections.at(term);
    finding.culprits |=
        first_election.ballot.candidate == second_election.ballot.candidate
            ? to_replica_set(first_election.ballot.candidate)
            : collect_replicas(first_election.votes) & collect_replicas(second_election.votes);
  }
  // After an equivocation, honest replicas on one branch may vote for the other, so votes prove nothing.
  if (finding.culprits != 0) return finding;
  blame_votes(first_branch, second, finding);
  blame_votes(second_branch, first, finding);
  finding.suspects &= ~finding.culprits;
  return finding;
}

void compare_pair(const AuditedLedger& first, const AuditedLedger& second, Comparison& comparison) {
  const size_t position = count_common_checkpoints(first, second);
  if (position == first.checkpoints.size() || position == second.checkpoints.size()) return;
  // Two recoveries can resume from the same checkpoint.
  const size_t common_count = count_common_recoveries(*first.history, *second.history);
  if (common_count < first.resume_indexes.size() &&
      first.resume_indexes[common_count] == first.get_checkpoint(position - 1).id.index)
    return;
  Finding finding = assign_blame(first, second, position);
  const bool is_fork =
      collect_signers(get_branch(first, position)) != 0 && collect_signers(get_branch(second, position)) != 0;
  if (!is_fork && finding.culprits == 0) return;  // An uncommitted tail that a later leader replaced.
  finding.message = fmt::format("{} and {} {}", first.directory.string(), second.directory.string(),
                                is_fork ? "have committed different entries" : "hold conflicting signatures");
  comparison.problems.push_back(std::move(finding));
}

Comparison compare_ledgers(std::vector<AuditedLedger>& ledgers,
                           const std::vector<std::filesystem::path>& receipt_paths,
                           const ConfigurationHistory& current_history,
                           const std::vector<RequiredCheckpoint>& required_checkpoints) {
  Comparison comparison;
  const auto get_progress = [&](const AuditedLedger& ledger) {
    return std::pair(count_common_recoveries(current_history, *ledger.history), ledger.commit_index);
  };
  const AuditedLedger& longest = *std::ranges::max_element(ledgers, {}, get_progress);
  comparison.longest_ledger = &longest;
  for (const auto& [path, checkpoint] : required_checkpoints) {
    if (const auto recovery = find_discarding_recovery(current_history, checkpoint)) {
      comparison.warnings.push_back({fmt::format(
          "{} ends at {}, which was discarded by the recovery that resumed from {}", path.string(),
          format_transaction_id(checkpoint.id), format_transaction_id(recovery->resume_id))});
    } else {
      check_checkpoint(path, checkpoint, 0, ledgers, comparison);
    }
  }
  const bool is_longest_current = get_progress(longest).first == list_recoveries(current_history).size();
  for (const std::filesystem::path& path : list_receipt_files(receipt_paths)) {
    try {
      check_receipt_file(path, is_longest_current ? *longest.history : current_history, ledgers, comparison);
    } catch (const Error& error) {
      comparison.problems.push_back({fmt::format("{} does not verify: {}", path.string(), error.what())});
    }
  }
  for (auto ledger = ledgers.begin(); ledger != ledgers.end(); ++ledger) {
    for (auto other = std::next(ledger); other != ledgers.end(); ++other)
      compare_pair(*ledger, *other, comparison);
    check_length(*ledger, longest, comparison);
    if (const auto tail = find_discarded_tail(current_history, *ledger, &longest))
      comparison.warnings.push_back({describe_discarded_tail(*tail, *ledger), tail->first_index});
  }
  return comparison;
}

}  // namespace lemark
