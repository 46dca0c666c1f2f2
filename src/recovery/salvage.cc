#include "recovery/salvage.h"

#include <thread>

#include "audit/discarded_entries.h"
#include "audit/snapshot_directory.h"
#include "common/codec.h"
#include "common/error.h"
#include "history/certified_catalog.h"
#include "history/ledger_match.h"
#include "history/segment_store.h"
#include "receipt/merkle.h"
#include "receipt/revoked_governors.h"
#include "receipt/shortcut.h"
#include "recovery/certificate_check.h"
#include "recovery/recovered_configuration.h"
#include "storage/log_file.h"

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
  // check_certificates reports a later epoch that the operator has passed over.
  if (!list_unknown_recoveries(*other.history, *selected.history).empty()) return;
  LogIndex common_index = 0;
  for (size_t position = 0; position < other.checkpoints.size(); ++position) {
    const auto [checkpoint, signers] = other.checkpoints.get_element(position);
    if (selected.contains_checkpoint(checkpoint)) {
      common_index = checkpoint.id.index;
    } else if (signers != 0) {
      throw_fork_error(selected, checkpoint, other.directory);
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

// Returns the index from which segments are surveyed. An archive can have millions of earlier manifests.
LogIndex find_survey_start(const std::vector<std::filesystem::path>& snapshot_directories) {
  LogIndex index = UINT64_MAX;
  for (const std::filesystem::path& directory : snapshot_directories) {
    describe_failure([&] {
      const SnapshotProof proof =
          read_snapshot_proof(get_posix_file_system(), locate_snapshot_directory(directory));
      index = std::min(index, proof.parse_attestation().snapshot.last_id.index);
    });
  }
  if (index == UINT64_MAX) return 1;
  for (const std::filesystem::path& directory : snapshot_directories) {
    describe_failure([&] {
      for (const StoredLogFile& file : list_stored_log_files(directory))
        index = std::min(index, file.first_index);
    });
  }
  return std::max(index, archive_directory_entry_count + 1) - archive_directory_entry_count;
}

const Epoch& select_target_epoch(const SourceSurvey& survey, std::optional<uint64_t> first_term) {
  if (!first_term) {
    const Epoch& known = survey.get_tree().get_known_epoch();
    for (const Epoch* epoch : survey.get_tree().list_eligible_epochs()) {
      if (!std::is_lt(compare_epochs(*epoch, known))) reject_revoked_governors(epoch->history, known.history);
    }
    return survey.find_highest_stored_epoch();
  }
  for (const Epoch* epoch : survey.get_tree().list_eligible_epochs()) {
    if (epoch->get_first_term() == Term(*first_term)) return *epoch;
  }
  throw_error(ErrorCode::invalid_argument, "no input has an epoch with the first term {}", *first_term);
}

// The order of epochs, in which the one that the operator has chosen is the highest.
struct EpochOrder {
  const Epoch* chosen = nullptr;

  bool operator()(const Epoch* first, const Epoch* second) const {
    return first != chosen && (second == chosen || std::is_lt(compare_epochs(*first, *second)));
  }
};

// The one selection rule: the highest epoch, and in it the highest entry.
const AuditedLedger& select_highest_ledger(const std::vector<AuditedLedger>& ledgers, EpochTree& tree,
                                           EpochOrder is_earlier) {
  return *std::ranges::max_element(ledgers, [&](const AuditedLedger& first, const AuditedLedger& second) {
    const Epoch* first_epoch = &tree.add_history(*first.history);
    const Epoch* second_epoch = &tree.add_history(*second.history);
    return first_epoch == second_epoch ? get_last_id(first) < get_last_id(second)
                                       : is_earlier(first_epoch, second_epoch);
  });
}

Term find_highest_term(const SourceSurvey& survey, const std::vector<AuditedLedger>& ledgers) {
  Term term;
  for (const AuditedLedger& ledger : ledgers) term = std::max(term, get_last_id(ledger).term);
  for (const CertifiedTip& tip : survey.get_tips()) {
    if (tip.is_verified()) term = std::max(term, tip.checkpoint.id.term);
  }
  for (const Epoch* epoch : survey.get_tree().list_eligible_epochs()) {
    term = std::max(term, epoch->get_first_term());
  }
  return term;
}

// The clock orders this epoch after those that no input shows.
Term compute_first_term(Term highest_term, Timestamp host_time) {
  const uint64_t milliseconds = host_time / 1000;
  const uint64_t min_number = highest_term.get_number() + Recovery::min_skipped_term_count;
  // Two recoveries from the same inputs must not get the same transaction IDs, even if the clock is behind.
  return Term(milliseconds >= min_number ? milliseconds
                                         : min_number + milliseconds % Recovery::min_skipped_term_count);
}

// Sets salvaged.proposal, except for its replicas and its recovery.
void derive_proposal(const AuditContext& context, const ReplayedSources& replayed,
                     const AuditedLedger& selected, GovernanceInputs inputs, SalvagedLedger& salvaged) {
  const ConfigurationHistory& epoch_history = inputs.salvaged_epoch->history;
  const uint64_t number = std::min(epoch_history.get_latest().number, salvaged.history.get_latest().number);
  if (*epoch_history.find_configuration(number) != *salvaged.history.find_configuration(number)) {
    throw_error(ErrorCode::corrupt_data, "the inputs have committed different configurations {} in one epoch",
                number);
  }
  if (const auto pending = find_pending_proposal(selected, salvaged)) {
    const Configuration* committed = epoch_history.find_configuration(pending->proposal.configuration.number);
    if (committed == nullptr) inputs.pending_proposal = pending;
    if (committed == nullptr || *committed == pending->proposal.configuration) {
      salvaged.losses.push_back(fmt::format(
          "the ledger ends during the change to configuration {}, which may have committed; the proposal "
          "counts it, except for replicas, a longer duplicate window and a reset of ledger time",
          pending->proposal.configuration.number));
    }
  }
  // The execution of `selected` may have passed the end of the salvaged ledger.
  if (selected.problems.empty() && salvaged.last_index == selected.last_index)
    inputs.salvaged_frozen_keys = selected.frozen_keys;
  for (const AuditedLedger& ledger : replayed.ledgers)
    std::ranges::copy(ledger.frozen_keys, std::back_inserter(inputs.other_frozen_keys));
  // A snapshot shows freezes even if no replay may start at it.
  for (const RecoveryBase& base : replayed.snapshots.empty()
                                      ? list_snapshots(context, context.archives, [](const std::string&) {})
                                      : replayed.snapshots) {
    std::ranges::copy(base.snapshot->manifest.summary.configuration_state.frozen_keys,
                      std::back_inserter(inputs.other_frozen_keys));
  }
  salvaged.proposal = propose_recovered_configuration(salvaged.history, inputs, salvaged.losses);
  salvaged.frozen_keys = collect_frozen_keys(salvaged.history, inputs);
}

// Appends frames to a new log, which can have gaps.
class LogAppender {
 public:
  LogAppender(std::filesystem::path directory, const LogStoreOptions& options)
      : directory_(std::move(directory)), options_(options) {}

  void append_frame(const SharedFrame& frame) {
    // LogStore::restart_at would drop uncertified frames.
    if (!store_ || frame->header.first_index > next_index_) {
      close_files();
      store_ = std::make_unique<LogStore>(get_posix_file_system(), directory_, options_);
      store_->replay_records(frame->header.first_index, [](const LogRecord& /*record*/) { return false; });
    }
    store_->append_record(frame);
    next_index_ = frame->header.get_last_id().index + 1;
  }

  void close_files() {
    if (store_) store_->sync_records();
    store_.reset();
  }

 private:
  const std::filesystem::path directory_;
  const LogStoreOptions options_;
  std::unique_ptr<LogStore> store_;
  LogIndex next_index_ = 0;
};

// Appends frames to a new log, and tracks the root.
class LogCopy {
 public:
  LogCopy(const SalvagedLedger& ledger, const std::filesystem::path& data_directory,
          const LogStoreOptions& log_options)
      : appender_(data_directory / "log", log_options),
        tree_(ledger.base ? ledger.base->snapshot->manifest.summary.frontier
                          : MerkleFrontier{1, {compute_genesis_leaf_hash(ledger.history.get_genesis())}}) {}

  void append_frame(const SharedFrame& frame) {
    if (frame->header.first_index == tree_.get_size()) hash_frame(*frame);
    appender_.append_frame(frame);
    last_frame_ = frame;
  }

  Checkpoint close_log(uint64_t configuration_number, Timestamp resume_time) {
    const FrameHeader& last = last_frame_->header;
    // The later time makes the checkpoint differ from any that the old leader appended at this index.
    FrameContent content{
        .header = {last.term, last.term, tree_.get_size(), 1, std::max(last.ledger_time + 1, resume_time)},
        .proposal = CheckpointProposal{},
        .results = SharedBytes(encode_results({})),
        .salt_key = last_frame_->salt_key,
        .version = last_frame_->version};
    content.proposal->checkpoint.id = content.header.get_last_id();
    hash_frame(*encode_frame(content));
    content.proposal->checkpoint.root = compute_root(tree_.get_node_reader(), tree_.get_size());
    content.proposal->checkpoint.configuration_number = configuration_number;
    last_frame_ = encode_frame(content);
    appender_.append_frame(last_frame_);
    appender_.close_files();
    return last_frame_->proposal->checkpoint;
  }

 private:
  void hash_frame(const Frame& frame) {
    tree_.prune_below(tree_.get_size());
    const LeafList leaves = build_frame_leaves(frame);
    for (size_t offset = 0; offset < leaves.size(); ++offset)
      tree_.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
  }

  LogAppender appender_;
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

// No segment can hold these frames, and the log is trimmed past them. So they get a copy among its
// quarantined files, which no replica deletes, and which a later recovery reads.
void quarantine_unprovable_frames(const UnarchivedHistory& history,
                                  const std::filesystem::path& data_directory,
                                  const LogStoreOptions& log_options) {
  if (history.unprovable_ranges.empty()) return;
  FileSystem& file_system = get_posix_file_system();
  const std::filesystem::path directory = data_directory / "unprovable";
  LogAppender appender(directory, log_options);
  const LogIndex last_index =
      std::max(history.unprovable_ranges.back().last_index, history.source.start_id.index);
  history.read_frames(last_index, [&](const SharedFrame& frame) {
    if (std::ranges::any_of(history.unprovable_ranges, [&](const LostRange& range) {
          return IndexRange{range.first_index, range.last_index}.contains_index(frame->header.first_index);
        }))
      appender.append_frame(frame);
  });
  appender.close_files();
  if (!exists(directory)) return;
  file_system.create_directories(data_directory / "log/damaged");
  for (const LogIndex index : list_log_files(file_system, directory)) {
    const std::string name = format_log_file_name(index);
    publish_file(file_system, directory / name, data_directory / "log/damaged" / (name + ".from-0.1"));
  }
  std::filesystem::remove_all(directory);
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
  const WarningHandler& report_warning = options.report_warning;
  std::vector<std::filesystem::path> snapshot_directories;
  if (!options.starts_at_genesis) {
    snapshot_directories = sources;
    std::ranges::copy(options.snapshot_backups, std::back_inserter(snapshot_directories));
  }
  const auto survey = std::make_shared<SourceSurvey>(known_configurations, /*follows_logs=*/true);
  survey->add_sources(sources, find_survey_start(snapshot_directories), options.snapshot_backups);
  const Epoch& target_epoch = select_target_epoch(*survey, options.epoch_first_term);
  // The sealed segments of every source fill the gaps of every other.
  const AuditContext context{
      known_configurations.get_genesis(), sources, pool, audited_bytes, {survey, target_epoch},
      /*uses_execution_model=*/false};
  const ReplayedSources replayed = replay_sources(context, snapshot_directories, report_warning);
  const std::vector<AuditedLedger>& ledgers = replayed.ledgers;
  for (const AuditedLedger& ledger : ledgers) {
    for (const Finding& warning : ledger.warnings)
      report_warning(fmt::format("{}: {}", ledger.directory.string(), warning.message));
    for (const Finding& damage : ledger.damage) report_warning(damage.message);
  }
  EpochTree& tree = survey->get_tree();
  const EpochOrder is_earlier{options.epoch_first_term ? &target_epoch : nullptr};
  const AuditedLedger& selected = select_highest_ledger(ledgers, tree, is_earlier);
  GovernanceInputs governance{.salvaged_epoch = &tree.add_history(*selected.history),
                              .epochs = tree.list_eligible_epochs()};
  governance.highest_epoch = governance.salvaged_epoch;
  for (const Epoch* epoch : governance.epochs)
    governance.highest_epoch = std::max(governance.highest_epoch, epoch, is_earlier);
  Losses losses = list_losses(replayed, selected, *governance.highest_epoch);
  report_forked_segments(ledgers, report_warning, losses);
  check_certificates(context, *survey, selected, *governance.salvaged_epoch,
                     governance.salvaged_epoch == is_earlier.chosen, report_warning, losses);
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
  SalvagedLedger salvaged{base == replayed.bases.end() ? std::nullopt : std::optional(base->second),
                          {selected.directory, sources, selected.branch, selected.get_checkpoint(0).id},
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
  salvaged.highest_term = find_highest_term(*survey, ledgers);
  salvaged.used_replica_keys = tree.list_replica_keys();
  const size_t reported_count = salvaged.losses.size();
  derive_proposal(context, replayed, selected, std::move(governance), salvaged);
  std::ranges::for_each(std::span(salvaged.losses).subspan(reported_count), report_warning);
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

Proposal propose_epoch(const SalvagedLedger& ledger, const std::vector<ReplicaRecord>& replicas,
                       Timestamp host_time, bool is_drill) {
  for (const ReplicaRecord& replica : replicas) {
    // The receipts of a discarded epoch would verify again.
    if (ledger.used_replica_keys.contains(replica.public_key)) {
      throw_error(ErrorCode::invalid_argument,
                  "new replica {} reuses a key of --history or of a source; a key is never reused, so run "
                  "`lemark keygen replica` again",
                  format_replica_name(replica.id));
    }
  }
  Proposal proposal = ledger.proposal;
  proposal.configuration.replicas = replicas;
  const Configuration& base = ledger.history.get_latest();
  EpochStart epoch{
      .resume_checkpoint = {.id = {0, ledger.last_index + 1}, .configuration_number = base.number},
      .certified_index = std::min(ledger.certified_index, ledger.last_index),
      .first_term = compute_first_term(ledger.highest_term, host_time),
      // A recovery within a drill keeps that drill's origin.
      .is_drill = is_drill && !ledger.history.is_drill()};
  if (ledger.base) epoch.lost_ranges = ledger.base->unarchived_history.unprovable_ranges;
  if (epoch.is_drill) proposal.configuration.origin = format_drill_origin(base.origin, epoch.first_term);
  proposal.recovery = std::move(epoch);
  return proposal;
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
    quarantine_unprovable_frames(history, data_directory, log_options);
    for (const SegmentManifest& manifest : history.frontier_manifests) {
      write_history_file(data_directory, format_local_object_name(manifest.range, ObjectKind::manifest),
                         encode_segment_manifest(manifest));
    }
    if (!history.frontiers.empty())
      write_history_file(data_directory, recovered_frontiers_file_name, encode_fields(history.frontiers));
  }
  read_ledger_frames(ledger.source, ledger.last_index, append_frame);
  if (!ledger.certified_catalog.empty())
    write_history_file(data_directory, certified_catalog_file_name, ledger.certified_catalog);
  std::get<EpochStart>(proposal.recovery).resume_checkpoint =
      copy.close_log(ledger.history.get_latest().number, resume_time);
}

}  // namespace lemark
