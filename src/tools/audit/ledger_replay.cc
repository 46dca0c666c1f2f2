#include "tools/audit/ledger_replay.h"

#include <deque>
#include <random>

#include "ledger/frame_check.h"
#include "tools/audit/record_pipeline.h"
#include "tools/audit/snapshot_recomputation.h"

namespace lemark {
namespace {

// How far signature checks may trail execution.
constexpr size_t max_running_check_count = 1024;
constexpr size_t check_group_size = 16;
static_assert(check_group_size <= max_running_check_count);

struct SignatureCheck {
  LogIndex index = 0;
  std::optional<size_t> certified_position;  // For a certificate: its checkpoint in AuditedLedger.
  std::future<ReplicaSet> signers;
  bool is_embedded = false;
};

class LedgerReplay {
 public:
  LedgerReplay(const AuditContext& context, const std::filesystem::path& directory)
      : context_(context),
        ledger_(context.genesis, std::random_device()()),
        snapshots_(ledger_),
        records_(context, directory) {
    result_.directory = directory;
    result_.checkpoints.push_back({compute_checkpoint(ledger_, {})});
  }

  AuditedLedger run_replay() {
    while (apply_next_record()) {
    }
    const auto damage = records_.finish_reading();
    if (const auto* error = std::get_if<Error>(&damage)) {
      result_.problems.push_back({fmt::format("a file cannot be read: {}", error->what())});
    } else {
      for (const std::string& description : std::get<0>(damage)) result_.warnings.push_back({description});
    }
    finish_replay();
    return std::move(result_);
  }

 private:
  void finish_replay() {
    check_groups_.start_group();
    while (!checks_.empty()) collect_check();
    try {
      snapshots_.finish_builds();
    } catch (const Error& error) {
      result_.problems.push_back({error.what()});
    }
    result_.history = ledger_.get_configuration_state()->history;
    std::ranges::stable_sort(result_.problems, {},
                             [](const Finding& problem) { return problem.index.value_or(UINT64_MAX); });
    // Execution may have run past a bad signature. What follows it is not evidence against anyone.
    if (!result_.problems.empty() && result_.problems.front().index) {
      result_.checkpoints.resize(result_.locate_checkpoint(*result_.problems.front().index));
      result_.last_index = std::min(result_.last_index, *result_.problems.front().index - 1);
      result_.problems.resize(1);
    }
    for (const auto& [checkpoint, signers] : result_.checkpoints) {
      if (signers != 0) result_.commit_index = checkpoint.id.index;
    }
  }

  // Returns false at the end, and after a problem.
  bool apply_next_record() {
    try {
      const PreparedRecord* next = records_.take_record();
      if (next == nullptr) return false;
      if (const auto* frame = std::get_if<SharedFrame>(&next->record)) {
        apply_frame(*frame, *next);
      } else {
        check_certificate(std::get<CommitCertificate>(next->record));
      }
    } catch (const Error& error) {
      // A wrong root may come from any entry since the previous checkpoint.
      result_.problems.push_back({error.what(), get_last_checkpoint().id.index + 1});
      return false;
    }
    bool are_signatures_valid = true;
    while (checks_.size() > max_running_check_count) are_signatures_valid &= collect_check();
    return are_signatures_valid;
  }

  const Checkpoint& get_last_checkpoint() const { return result_.checkpoints.back().checkpoint; }

  void apply_frame(const SharedFrame& frame, const PreparedRecord& prepared) {
    const FrameHeader& header = frame->header;
    if (header.get_previous_id() != terms_.get_last_id()) {
      throw_error(ErrorCode::corrupt_data,
                  "entry {} is followed by a frame at index {}; if entries were archived, name the archive "
                  "with --archive",
                  format_transaction_id(terms_.get_last_id()), header.first_index);
    }
    auto election = parse_term_start(*frame, get_last_checkpoint());
    snapshots_.adopt_references(prepared.references);
    reexecute_frame(ledger_, *frame, prepared.batches, prepared.lookups,
                    prepared.stated_nodes ? &*prepared.stated_nodes : nullptr);
    if (std::exchange(expects_recovery_, false) &&
        !ledger_.get_configuration_state()->history.is_resume_checkpoint(get_last_checkpoint())) {
      throw_error(ErrorCode::bad_signature,
                  "checkpoint {} has neither a leader's signature nor a disaster recovery",
                  format_transaction_id(get_last_checkpoint().id));
    }
    if (election) {
      check_election(*election);
      result_.elections[header.term] = std::move(*election);
    }
    terms_.extend_to(header.get_last_id());
    result_.last_index = header.get_last_id().index;
    result_.transfer_count += header.entry_count - frame->control_entries.size() - (frame->proposal ? 1 : 0);
    context_.audited_bytes += frame->encoded.size();
    if (frame->certificate) check_embedded_certificate(*frame->certificate);
    if (frame->proposal) apply_checkpoint(*frame->proposal);
    for (const ControlEntry& entry : frame->control_entries) {
      if (entry.kind != EntryKind::snapshot) continue;
      if (const auto attestation = parse_snapshot_entry(entry.body)) {
        snapshots_.check_attestation(*attestation);
        ++result_.snapshot_count;
      }
    }
  }

  void apply_checkpoint(const CheckpointProposal& proposal) {
    const Checkpoint& checkpoint = proposal.checkpoint;
    const ElectionCertificate& election = result_.elections.at(checkpoint.id.term);
    // `lemark recovery prepare` leaves the signature zero, and the next frame must hold the governors'.
    expects_recovery_ = proposal.signature == Signature{};
    if (!expects_recovery_) check_proposal(proposal, election);
    result_.checkpoints.push_back({checkpoint});
    // The replay never rolls back, so it commits without waiting for certificates.
    ledger_.commit_through(checkpoint.id.index);
    for (LedgerDelta& delta : ledger_.take_deltas()) {
      snapshots_.start_build({checkpoint, election, terms_}, std::move(delta));
    }
    records_.set_references(snapshots_.poll_builds());
    ledger_.prune_tree_below(checkpoint.get_tree_size());
  }

  void check_proposal(const CheckpointProposal& proposal, const ElectionCertificate& election) {
    start_check(get_last_checkpoint().id.index + 1, std::nullopt,
                [proposal, ballot = election.ballot](const ConfigurationHistory& history) {
                  const Configuration& configuration = history.get_electing_configuration(ballot.checkpoint);
                  return verify_replica_signatures(
                      configuration, encode_proposal_statement(configuration.origin, proposal.checkpoint),
                      {{ballot.candidate, proposal.signature}});
                });
  }

  void check_election(const ElectionCertificate& election) {
    start_check(result_.last_index + 1, std::nullopt, [election](const ConfigurationHistory& history) {
      const Configuration& configuration = history.get_electing_configuration(election.ballot.checkpoint);
      const ReplicaSet voters = verify_replica_signatures(
          configuration, encode_vote_statement(configuration.origin, election.ballot), election.votes);
      if (!contains_majority(voters, configuration.get_voters()) ||
          !contains_replica(voters, election.ballot.candidate)) {
        throw_error(ErrorCode::bad_signature, "term {} starts without a majority that includes its leader",
                    election.ballot.term);
      }
      return voters;
    });
  }

  void check_certificate(const CommitCertificate& certificate) {
    const Checkpoint& checkpoint = certificate.checkpoint;
    if (checkpoint.id.index > result_.last_index) return;  // It precedes a gap that a snapshot made.
    if (!result_.holds_checkpoint(checkpoint)) {
      throw_error(ErrorCode::corrupt_data, "the stored certificate of {} is for another ledger",
                  format_transaction_id(checkpoint.id));
    }
    start_check(result_.last_index + 1, result_.locate_checkpoint(checkpoint.id.index),
                [certificate](const ConfigurationHistory& history) {
                  return verify_commit_certificate(
                      history.get_certifying_configuration(certificate.checkpoint), certificate);
                });
  }

  // No root covers it, and followers store it unverified. If a forged one ended the replay, a leader could
  // make every directory invalid, and hide a later fork.
  void check_embedded_certificate(const CommitCertificate& certificate) {
    if (!result_.holds_checkpoint(certificate.checkpoint))
      return report_embedded_certificate(result_.last_index);
    check_certificate(certificate);
    checks_.back().is_embedded = true;
  }

  void report_embedded_certificate(LogIndex last_index) {
    if (std::exchange(has_forged_embedded_certificate_, true)) return;
    result_.warnings.push_back(
        {fmt::format("the frame that ends at index {} embeds a forged certificate", last_index)});
  }

  template <typename Check>
  void start_check(LogIndex index, std::optional<size_t> certified_position, Check check) {
    checks_.push_back({index, certified_position,
                       check_groups_.add_task([state = ledger_.get_configuration_state(),
                                               check = std::move(check)] { return check(state->history); })});
  }

  bool collect_check() {
    SignatureCheck check = std::move(checks_.front());
    checks_.pop_front();
    try {
      const ReplicaSet signers = check.signers.get();
      if (check.certified_position) result_.checkpoints[*check.certified_position].signers |= signers;
      return true;
    } catch (const Error& error) {
      if (check.is_embedded) {
        report_embedded_certificate(check.index - 1);
      } else {
        result_.problems.push_back({error.what(), check.index});
      }
      return check.is_embedded;
    }
  }

  const AuditContext& context_;
  AuditedLedger result_;
  Ledger ledger_;
  TermHistory terms_;
  bool expects_recovery_ = false;
  SnapshotRecomputation snapshots_;
  RecordPipeline records_;
  TaskGroups<ReplicaSet> check_groups_{context_.pool, check_group_size};
  std::deque<SignatureCheck> checks_;
  bool has_forged_embedded_certificate_ = false;
};

}  // namespace

AuditedLedger replay_ledger(const AuditContext& context, const std::filesystem::path& directory) {
  return LedgerReplay(context, directory).run_replay();
}

}  // namespace lemark
