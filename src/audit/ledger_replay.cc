#include "audit/ledger_replay.h"

#include <random>

#include "audit/model_check.h"
#include "audit/record_pipeline.h"
#include "audit/signature_checks.h"
#include "audit/snapshot_recomputation.h"
#include "ledger/frame_check.h"

namespace lemark {
namespace {

class LedgerReplay {
 public:
  LedgerReplay(const AuditContext& context, const LedgerSource& source, const SharedStoredSnapshot& start,
               const SnapshotsByIndex& ends)
      : context_(context),
        ends_(ends),
        ledger_(context.genesis, std::random_device()()),
        snapshots_(ledger_, result_, start),
        records_(context, source, ledger_.get_stored_references(), ledger_.get_preparation_basis()),
        signatures_(context.pool, result_) {
    result_.directory = source.directory;
    result_.branch = source.branch;
    result_.checkpoints.push_back({start ? start->get_checkpoint() : compute_checkpoint(ledger_, {})});
    if (context.uses_execution_model) model_.emplace(context.pool, context.genesis, start);
    if (!start) return;
    const auto& [checkpoint, election, terms] = start->manifest.log;
    terms_ = terms;
    result_.elections[checkpoint.id.term] = election;
    result_.start_index = result_.last_index = checkpoint.id.index;
    for (const Recovery& recovery : list_recoveries(start->get_configurations()))
      result_.resume_indexes.push_back(recovery.resume_id.index);
  }

  AuditedLedger run_replay() {
    while (!reached_end_ && apply_next_record()) {
    }
    const auto& [report, error] = records_.finish_reading();
    // The reader runs ahead of the range.
    if (error && !reached_end_)
      result_.problems.push_back({fmt::format("a file cannot be read: {}", error->what())});
    add_read_report(report);
    finish_replay();
    return std::move(result_);
  }

 private:
  void add_read_report(const ReadReport& report) {
    if (report.unread_range && is_input_exhausted_) {
      const auto [first_index, last_index] = *report.unread_range;
      result_.problems.push_back({fmt::format("no intact copy of entry {} was found, although its files show "
                                              "entries through {}",
                                              first_index, last_index),
                                  first_index});
    }
    for (const auto& [kind, description, index] : report.damage) {
      if (index > result_.last_index + (reached_end_ ? 0 : 1)) continue;
      if (kind == SourceDamage::Kind::benign) {
        result_.warnings.push_back({description});
      } else if (kind == SourceDamage::Kind::unrecovered && result_.problems.empty()) {
        result_.problems.push_back({description});
      } else {
        result_.damage.push_back({description});
      }
    }
  }

  void finish_replay() {
    signatures_.collect_all_checks();
    try {
      snapshots_.finish_builds();
      if (model_) model_->finish_check();
    } catch (const ModelViolation& violation) {
      result_.problems.push_back({violation.what(), violation.get_index()});
    } catch (const Error& error) {
      result_.problems.push_back({error.what()});
    }
    const Epoch* current = context_.branch.get_epoch();
    if (expects_recovery_ && result_.problems.empty() &&
        (current == nullptr || !current->history.is_resume_checkpoint(result_.get_last_checkpoint()))) {
      result_.warnings.push_back(
          {fmt::format("checkpoint {} is unsigned, and the history has no recovery from it",
                       format_transaction_id(result_.get_last_checkpoint().id))});
    }
    if (reached_end_) result_.attested_snapshot = reached_end_;
    result_.terms = terms_;
    result_.history = ledger_.get_configuration_state()->history;
    result_.pending_change = ledger_.get_configuration_state()->pending;
    result_.frozen_keys = ledger_.get_configuration_state()->frozen_keys;
    std::ranges::stable_sort(result_.problems, {},
                             [](const Finding& problem) { return problem.index.value_or(UINT64_MAX); });
    // Execution may have run past a bad signature. What follows it is not evidence against anyone.
    if (!result_.problems.empty() && result_.problems.front().index) {
      result_.checkpoints.truncate_to(result_.locate_checkpoint(*result_.problems.front().index));
      result_.last_index = std::min(result_.last_index, *result_.problems.front().index - 1);
      result_.problems.resize(1);
    }
    for (size_t count = result_.checkpoints.size(); count > 0 && result_.commit_index == 0; --count) {
      const auto [checkpoint, signers] = result_.checkpoints.get_element(count - 1);
      if (signers != 0) result_.commit_index = checkpoint.id.index;
    }
  }

  // Returns false at the end, and after a problem.
  bool apply_next_record() {
    try {
      const PreparedRecord* next = records_.take_record();
      is_input_exhausted_ = next == nullptr;
      if (is_input_exhausted_) return false;
      if (const auto* frame = std::get_if<SharedFrame>(&next->record)) {
        apply_frame(*frame, *next);
      } else {
        signatures_.check_certificate(ledger_.get_configuration_state(),
                                      std::get<CommitCertificate>(next->record));
      }
    } catch (const ModelViolation& violation) {
      result_.problems.push_back({violation.what(), violation.get_index()});
      return false;
    } catch (const Error& error) {
      // A wrong root may come from any entry since the previous checkpoint.
      result_.problems.push_back({error.what(), result_.get_last_checkpoint().id.index + 1});
      return false;
    }
    return signatures_.collect_old_checks();
  }

  void reject_other_drill(const Frame& frame) const {
    const auto recovery = find_recovery_proposal(frame);
    if (!recovery || !recovery->proposal.starts_drill()) return;
    const Epoch* current = context_.branch.get_epoch();
    if (current == nullptr ||
        current->history.get_latest().origin != recovery->proposal.configuration.origin) {
      throw_error(ErrorCode::permission_denied, "the entries from {} on are from a recovery DRILL",
                  frame.header.first_index);
    }
  }

  void apply_frame(const SharedFrame& frame, const PreparedRecord& prepared) {
    const FrameHeader& header = frame->header;
    if (header.get_previous_id() != terms_.get_last_id()) {
      throw_error(ErrorCode::corrupt_data,
                  "entry {} is followed by a frame at index {}; if entries were archived, name the archive "
                  "with --archive",
                  format_transaction_id(terms_.get_last_id()), header.first_index);
    }
    reject_other_drill(*frame);
    auto election = parse_term_start(*frame, result_.get_last_checkpoint());
    snapshots_.adopt_references(prepared.references);
    SharedHashedLeaves leaves = reexecute_frame(ledger_, *frame, prepared.preparation);
    if (std::exchange(expects_recovery_, false) &&
        !ledger_.get_configuration_state()->history.is_resume_checkpoint(result_.get_last_checkpoint())) {
      throw_error(ErrorCode::bad_signature,
                  "checkpoint {} has neither a leader's signature nor a disaster recovery",
                  format_transaction_id(result_.get_last_checkpoint().id));
    }
    if (election) {
      signatures_.check_election(ledger_.get_configuration_state(), *election);
      result_.elections[header.term] = std::move(*election);
    }
    if (check_skip_attestation(*frame, prepared.preparation.batches)) {
      signatures_.check_skip_attestation(ledger_.get_configuration_state(), *frame,
                                         prepared.preparation.batches,
                                         result_.elections.at(header.term).ballot);
    }
    terms_.extend_to(header.get_last_id());
    result_.last_index = header.get_last_id().index;
    const uint64_t transfer_count =
        header.entry_count - frame->control_entries.size() - (frame->proposal ? 1 : 0);
    result_.transfer_count += transfer_count;
    if (transfer_count > 0)
      result_.transfer_indexes.push_back(result_.last_index - (frame->proposal ? 1 : 0));
    context_.audited_bytes += frame->encoded.size();
    if (frame->certificate)
      signatures_.check_embedded_certificate(ledger_.get_configuration_state(), *frame->certificate);
    if (frame->proposal) apply_checkpoint(*frame->proposal, header.entry_count);
    for (const ControlEntry& entry : frame->control_entries) {
      if (const auto key_import = parse_key_import(entry)) {
        const KeyImportContent& content = key_import->content;
        result_.key_imports.push_back(
            {header.first_index, content.first_index, content.last_index, content.compute_digest()});
      }
      if (entry.kind != EntryKind::snapshot) continue;
      if (const auto attestation = parse_snapshot_entry(entry.body)) {
        snapshots_.check_attestation(attestation->snapshot);
        ++result_.snapshot_count;
      }
    }
    if (model_) model_->add_frame(*frame, prepared.preparation.batches, std::move(leaves));
  }

  void apply_checkpoint(const CheckpointProposal& proposal, uint32_t frame_entry_count) {
    const Checkpoint& checkpoint = proposal.checkpoint;
    const ElectionCertificate& election = result_.elections.at(checkpoint.id.term);
    // `lemark recovery prepare` appends a lone checkpoint with a zero signature, and the next frame must hold
    // the governors'.
    expects_recovery_ = proposal.signature == Signature{} && frame_entry_count == 1;
    if (expects_recovery_) {
      result_.resume_indexes.push_back(checkpoint.id.index);
    } else {
      signatures_.check_proposal(ledger_.get_configuration_state(), proposal, election.ballot);
    }
    result_.checkpoints.push_back({checkpoint});
    // The replay never rolls back, so it commits without waiting for certificates.
    ledger_.commit_through(checkpoint.id.index);
    for (LedgerDelta& delta : ledger_.take_deltas()) {
      snapshots_.start_build({checkpoint, election, terms_}, std::move(delta));
    }
    records_.set_execution_state(snapshots_.poll_builds(), ledger_.get_preparation_basis());
    ledger_.prune_tree_below(checkpoint.get_tree_size());
    if (const auto end = ends_.find(checkpoint.id.index);
        end != ends_.end() && end->second->get_checkpoint() == checkpoint) {
      reached_end_ = end->second;
      snapshots_.check_attestation(reached_end_->id);
    }
  }

  const AuditContext& context_;
  const SnapshotsByIndex& ends_;
  SharedStoredSnapshot reached_end_;
  AuditedLedger result_;
  Ledger ledger_;
  TermRuns terms_;
  bool expects_recovery_ = false;
  bool is_input_exhausted_ = false;
  SnapshotRecomputation snapshots_;
  RecordPipeline records_;
  ReplicaSignatureChecks signatures_;
  std::optional<ModelCheck> model_;
};

}  // namespace

LedgerSource AuditContext::make_source(const std::filesystem::path& directory,
                                       const StoredSnapshot* start) const {
  const LedgerBranch own_branch = branch.select_for_directory(directory);
  if (start == nullptr) return {directory, archives, own_branch};
  // A directory that ends before `start` may be of an earlier epoch.
  const LedgerBranch start_branch = branch.select_for_history(start->get_configurations());
  const bool follows_start =
      !branch.has_other_branches() || start_branch.get_epoch()->is_ancestor_of(*own_branch.get_epoch());
  return {directory, archives, follows_start ? own_branch : start_branch.select_fork_side(directory),
          start->id.last_id};
}

AuditedLedger replay_ledger(const AuditContext& context, const std::filesystem::path& directory,
                            const SharedStoredSnapshot& start, const SnapshotsByIndex& ends) {
  return LedgerReplay(context, context.make_source(directory, start.get()), start, ends).run_replay();
}

}  // namespace lemark
