#include "tools/recovery/salvage.h"

#include <thread>

#include "common/codec.h"
#include "common/error.h"
#include "history/certified_catalog.h"
#include "history/ledger_match.h"
#include "history/segment_store.h"
#include "receipt/merkle.h"
#include "receipt/shortcut.h"
#include "tools/audit/discarded_entries.h"
#include "tools/recovery/early_forks.h"
#include "tools/recovery/losses.h"
#include "tools/recovery/lost_configurations.h"

namespace lemark {
namespace {

// An unsigned tail has the term of the checkpoint before it, since a term starts with a checkpoint.
EntryId get_last_id(const AuditedLedger& ledger) {
  return {ledger.checkpoints.back().checkpoint.id.term, ledger.last_index};
}

// The highest index of `selected` that a certificate of `other` covers.
LogIndex find_certified_index(const AuditedLedger& selected, const AuditedLedger& other) {
  for (size_t count = other.checkpoints.size(); count > 0; --count) {
    const auto [checkpoint, signers] = other.checkpoints.get_element(count - 1);
    if (signers != 0 && selected.holds_checkpoint(checkpoint)) return checkpoint.id.index;
  }
  return 0;
}

void check_branch(const AuditedLedger& selected, const AuditedLedger& other,
                  const WarningHandler& report_warning) {
  if (const auto tail = find_discarded_tail(*selected.history, other))
    return report_warning(describe_discarded_tail(*tail, other));
  LogIndex common_index = 0;
  for (size_t position = 0; position < other.checkpoints.size(); ++position) {
    const auto [checkpoint, signers] = other.checkpoints.get_element(position);
    if (selected.contains_checkpoint(checkpoint)) {
      common_index = checkpoint.id.index;
    } else if (signers != 0) {
      throw_error(ErrorCode::corrupt_data,
                  "{} lacks the certified checkpoint {} of {}; `lemark audit` explains the difference",
                  selected.directory.string(), format_transaction_id(checkpoint.id),
                  other.directory.string());
    }
  }
  const bool is_prefix = selected.terms.get_entry_id(std::min(other.last_index, selected.last_index)).term ==
                         get_last_id(other).term;
  if (other.last_index > common_index && !is_prefix) {
    report_warning(fmt::format("{}: entries {} to {} are left out, because a later term replaced them",
                               other.directory.string(), common_index + 1, other.last_index));
  }
}

// `salvaged` is a prefix of `selected`.
std::optional<SignedProposal> find_pending_proposal(const AuditedLedger& selected,
                                                    const SalvagedLedger& salvaged) {
  const uint64_t next_number = salvaged.history.get_latest().number + 1;
  if (selected.history->find_resume_checkpoint(next_number - 1) != nullptr) return std::nullopt;
  if (selected.history->find_configuration(next_number) != nullptr)
    return get_link_proposal(*selected.history, next_number);
  if (!selected.pending_change || selected.pending_change->index > salvaged.last_index) return std::nullopt;
  return decode_value<SignedProposal>(std::get<ByteView>(parse_leaf(selected.pending_change->leaf).body));
}

// True if another change of the latest configuration of `salvaged` has committed, so `pending` has not.
// A recovery proves no such thing, since it may have lost a committed change.
bool is_change_superseded(const ConfigurationHistory& known_configurations,
                          const ConfigurationHistory& salvaged, const Configuration& pending) {
  const auto lost = list_lost_configurations(known_configurations, salvaged);
  return !lost.empty() && lost.front()->number == pending.number && *lost.front() != pending &&
         known_configurations.find_resume_checkpoint(salvaged.get_latest().number) == nullptr;
}

// True if `history` has every configuration that `other` has and `salvaged` lacks.
bool has_lost_configurations(const ConfigurationHistory& history, const ConfigurationHistory& other,
                             const ConfigurationHistory& salvaged) {
  return std::ranges::all_of(list_lost_configurations(other, salvaged), [&](const Configuration* lost) {
    const Configuration* configuration = history.find_configuration(lost->number);
    return configuration != nullptr && *configuration == *lost;
  });
}

// Records the governance changes of `base`, a snapshot that `salvaged` does not reach.
void add_snapshot_changes(const RecoveryBase& base, const WarningHandler& report_warning,
                          SalvagedLedger& salvaged) {
  const ConfigurationState& state = base.snapshot->manifest.summary.configuration_state;
  for (const MemberRecord& member : state.configuration.members) {
    if (!state.has_frozen_key(member.public_key) ||
        std::ranges::count(salvaged.lost_frozen_keys, member.public_key) > 0)
      continue;
    report_warning(salvaged.losses.emplace_back(
        fmt::format("the snapshot of {} shows a freeze by {}, so the proposal does not keep that key",
                    base.directory.string(), member.name)));
  }
  std::ranges::copy(state.frozen_keys, std::back_inserter(salvaged.lost_frozen_keys));
  if (has_lost_configurations(salvaged.known_configurations, state.history, salvaged.history)) return;
  const bool is_repeated =
      has_lost_configurations(state.history, salvaged.known_configurations, salvaged.history);
  if (is_repeated) salvaged.known_configurations = state.history;
  report_warning(salvaged.losses.emplace_back(fmt::format(
      "only the snapshot of {} shows the changes through configuration {}; {}", base.directory.string(),
      state.configuration.number,
      is_repeated
          ? "the proposal repeats them, except for replicas, a longer duplicate window and a reset of "
            "ledger time"
          : "the proposal does NOT repeat them, because --history or another snapshot is on another "
            "branch, so repeat each freeze and revocation")));
}

// Appends frames to a new log, and tracks the root.
class LogCopy {
 public:
  LogCopy(const SalvagedLedger& ledger, const std::filesystem::path& data_directory,
          const LogStoreOptions& log_options)
      : directory_(data_directory / "log"),
        log_options_(log_options),
        tree_(ledger.base ? ledger.base->snapshot->manifest.summary.frontier
                          : MerkleFrontier{1, {compute_genesis_leaf_hash(ledger.history.get_genesis())}}) {}

  void append_frame(const SharedFrame& frame) {
    if (frame->header.first_index == tree_.get_size()) hash_frame(*frame);
    if (!last_frame_ || frame->header.first_index > last_frame_->header.get_last_id().index + 1)
      open_store(frame->header.first_index);
    store_->append_record(frame);
    last_frame_ = frame;
  }

  Checkpoint close_log(uint64_t configuration_number, Timestamp resume_time) {
    const FrameHeader& last = last_frame_->header;
    // The later time makes the checkpoint differ from any that the old leader appended at this index.
    FrameContent content{
        .header = {last.term, last.term, tree_.get_size(), 1, std::max(last.ledger_time + 1, resume_time)},
        .proposal = CheckpointProposal{},
        .results = SharedBytes(encode_results({}))};
    content.proposal->checkpoint.id = content.header.get_last_id();
    hash_frame(*encode_frame(content));
    content.proposal->checkpoint.root = compute_root(tree_.get_node_reader(), tree_.get_size());
    content.proposal->checkpoint.configuration_number = configuration_number;
    last_frame_ = encode_frame(content);
    store_->append_record(last_frame_);
    store_->sync_records();
    return last_frame_->proposal->checkpoint;
  }

 private:
  // Continues the log in a new file at `first_index`. LogStore::restart_at would drop uncertified frames.
  void open_store(LogIndex first_index) {
    if (store_) store_->sync_records();
    store_ = std::make_unique<LogStore>(get_posix_file_system(), directory_, log_options_);
    store_->replay_records(first_index, [](const LogRecord& /*record*/) { return false; });
  }

  void hash_frame(const Frame& frame) {
    tree_.prune_below(tree_.get_size());
    const LeafList leaves = build_frame_leaves(frame);
    for (size_t offset = 0; offset < leaves.size(); ++offset)
      tree_.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
  }

  const std::filesystem::path directory_;
  const LogStoreOptions log_options_;
  std::unique_ptr<LogStore> store_;
  MerkleTree tree_;
  SharedFrame last_frame_;
};

// No root covers an embedded certificate, but a replica refuses a frame from a peer if that one is invalid.
SharedFrame remove_forged_certificate(const ConfigurationHistory& history, const SharedFrame& frame) {
  const auto verify_certificate = [&] {
    verify_commit_certificate(history.get_certifying_configuration(frame->certificate->checkpoint),
                              *frame->certificate);
  };
  if (!frame->certificate || describe_failure(verify_certificate).empty()) return frame;
  FrameContent content = *frame;
  content.certificate.reset();
  return encode_frame(content);
}

void copy_snapshot(const RecoveryBase& base, const std::filesystem::path& directory) {
  WorkerPool pool(std::thread::hardware_concurrency());
  copy_pieces(pool, *base.snapshot, directory / "pieces");
  SnapshotStore(get_posix_file_system(), directory).save_certified({base.snapshot, base.proof});
}

void write_history_file(const std::filesystem::path& data_directory, std::string_view name,
                        ByteView content) {
  get_posix_file_system().create_directories(data_directory / "history");
  replace_file(get_posix_file_system(), data_directory / "history" / name, content);
}

}  // namespace

SalvagedLedger select_ledger(const ConfigurationHistory& known_configurations,
                             const std::vector<std::filesystem::path>& sources,
                             const SalvageOptions& options) {
  WorkerPool pool(std::thread::hardware_concurrency());
  std::atomic<uint64_t> audited_bytes = 0;
  // The sealed segments of every source fill the gaps of every other.
  const AuditContext context{known_configurations.get_genesis(),    sources, pool, audited_bytes,
                             list_recoveries(known_configurations),
                             /*uses_execution_model=*/false};
  const WarningHandler& report_warning = options.report_warning;
  std::vector<std::filesystem::path> snapshot_directories;
  if (!options.starts_at_genesis) {
    snapshot_directories = sources;
    std::ranges::copy(options.snapshot_backups, std::back_inserter(snapshot_directories));
  }
  const ReplayedSources replayed =
      replay_sources(context, known_configurations, snapshot_directories, report_warning);
  const std::vector<AuditedLedger>& ledgers = replayed.ledgers;
  for (const AuditedLedger& ledger : ledgers) {
    for (const Finding& warning : ledger.warnings)
      report_warning(fmt::format("{}: {}", ledger.directory.string(), warning.message));
    for (const Finding& damage : ledger.damage) report_warning(damage.message);
  }
  const ConfigurationHistory& history = select_current_configurations(known_configurations, ledgers);
  const auto get_progress = [&](const AuditedLedger& ledger) {
    return std::pair(count_common_recoveries(history, *ledger.history), get_last_id(ledger));
  };
  const AuditedLedger& selected = *std::ranges::max_element(ledgers, {}, get_progress);
  const Losses losses = list_losses(replayed, selected, history, options.snapshot_backups);
  if (!options.allow_damage && !losses.by_damage.empty()) {
    throw_error(ErrorCode::corrupt_data, "{}; add the missing sources, or pass --allow-damage",
                fmt::join(losses.by_damage, "; "));
  }
  std::vector<std::string> loss_descriptions = losses.by_damage;
  std::ranges::copy(losses.by_disaster, std::back_inserter(loss_descriptions));
  std::ranges::for_each(loss_descriptions, report_warning);
  if (losses.last_kept_index == 0) throw_error(ErrorCode::not_found, "the sources hold no entry");
  if (selected.history->get_latest().number != selected.checkpoints.back().checkpoint.configuration_number) {
    throw_error(ErrorCode::corrupt_data, "{} is damaged next to a configuration change; leave it out",
                selected.directory.string());
  }
  const std::vector<Recovery> recoveries = list_recoveries(*selected.history);
  LogIndex certified_index = recoveries.empty() ? 0 : recoveries.back().resume_id.index;
  for (const AuditedLedger& other : ledgers) {
    check_branch(selected, other, report_warning);
    certified_index = std::max(certified_index, find_certified_index(selected, other));
  }
  const auto base = replayed.bases.find(selected.directory);
  if (base != replayed.bases.end())
    reject_early_forks(context, selected, base->second.directory, report_warning);
  SalvagedLedger salvaged{
      base == replayed.bases.end() ? std::nullopt : std::optional(base->second),
      {selected.directory, sources, context.known_recoveries, selected.get_checkpoint(0).id},
      *selected.history,
      selected.last_index,
      certified_index};
  salvaged.losses = std::move(loss_descriptions);
  if (losses.last_kept_index < selected.last_index) {
    const Checkpoint last_kept = selected.get_checkpoint(selected.locate_checkpoint(losses.last_kept_index));
    salvaged.history = selected.history->copy_prefix(last_kept.configuration_number);
    salvaged.last_index = last_kept.id.index;
    salvaged.certified_index = std::min(certified_index, salvaged.last_index);
  }
  // The source may be the output of an earlier attempt, whose resume checkpoint is replaced.
  if (!selected.resume_indexes.empty() && selected.resume_indexes.back() == salvaged.last_index)
    --salvaged.last_index;
  salvaged.known_configurations = known_configurations;
  // The links of a snapshot prove its configurations, even if no replay may start at it.
  for (const RecoveryBase& candidate : options.starts_at_genesis
                                           ? list_snapshots(context, sources, [](const std::string&) {})
                                           : replayed.snapshots) {
    const StoredSnapshot& snapshot = *candidate.snapshot;
    if (!selected.contains_checkpoint(snapshot.get_checkpoint()) &&
        !is_discarded_snapshot(history, snapshot) &&
        !is_discarded_snapshot(salvaged.known_configurations, snapshot))
      add_snapshot_changes(candidate, report_warning, salvaged);
  }
  salvaged.pending_proposal = find_pending_proposal(selected, salvaged);
  if (salvaged.pending_proposal && is_change_superseded(salvaged.known_configurations, salvaged.history,
                                                        salvaged.pending_proposal->proposal.configuration))
    salvaged.pending_proposal.reset();
  if (salvaged.pending_proposal) {
    report_warning(salvaged.losses.emplace_back(fmt::format(
        "the ledger ends during the change to configuration {}, which may have committed; the proposal "
        "repeats it, except for replicas, a longer duplicate window and a reset of ledger time",
        salvaged.pending_proposal->proposal.configuration.number)));
  }
  if (const LogIndex first_index = salvaged.get_first_copied_index(); first_index > 1) {
    salvaged.certified_catalog =
        select_certified_catalog(context, snapshot_directories, selected, first_index);
    if (salvaged.certified_catalog.empty())
      report_warning(
          "no source has a usable certified catalog, so the new replicas are healthy only once they have "
          "read the archives");
  }
  return salvaged;
}

void copy_ledger(const SalvagedLedger& ledger, const std::filesystem::path& data_directory,
                 Timestamp resume_time, Proposal& proposal, const LogStoreOptions& log_options) {
  LogCopy copy(ledger, data_directory, log_options);
  const auto append_frame = [&](const SharedFrame& frame) {
    copy.append_frame(remove_forged_certificate(ledger.history, frame));
  };
  if (ledger.base) {
    copy_snapshot(*ledger.base, data_directory / "snapshots");
    const UnarchivedHistory& history = ledger.base->unarchived_history;
    history.read_frames(ledger.source.start_id.index, append_frame);
    if (const auto& manifest = history.frontier_manifest) {
      write_history_file(data_directory, format_local_object_name(manifest->range, ObjectKind::manifest),
                         encode_segment_manifest(*manifest));
    }
  }
  read_ledger_frames(ledger.source, ledger.last_index, append_frame);
  if (!ledger.certified_catalog.empty())
    write_history_file(data_directory, certified_catalog_file_name, ledger.certified_catalog);
  const Checkpoint resume = copy.close_log(ledger.history.get_latest().number, resume_time);
  proposal.recovery = resume;
  if (ledger.certified_index + 1 < resume.id.index)
    proposal.recovery = UncertifiedRecovery{resume, ledger.certified_index};
}

}  // namespace lemark
