#include "simulation/recovery/disaster.h"

#include <regex>
#include <set>

#include "audit/comparison.h"
#include "audit/ledger_ranges.h"
#include "audit/segment_objects.h"
#include "audit/snapshot_directory.h"
#include "client/cursor_codec.h"
#include "common/codec.h"
#include "history/lost_ranges.h"
#include "recovery/salvage.h"
#include "simulation/cluster_operations.h"
#include "testing/test_genesis.h"
#include "testing/test_history.h"

namespace lemark::simulation {
namespace {

// Whether the replay of the disk has stopped at entries that only absent archives hold. A damaged log record
// or a short log excuses nothing.
bool has_missing_segment(const std::string& warnings, ReplicaId id) {
  const std::string name = format_replica_name(id);
  const std::regex gap(name + " is usable only through index \\d+: entry \\S+ is followed by a frame");
  const std::regex damage(name + "/log/\\d+\\.log: bytes \\d+ to \\d+ are damaged");
  return std::regex_search(warnings, gap) && !std::regex_search(warnings, damage);
}

// Reads the feed as a client does. If the codec decodes `cursor`, the ledger must be unable to reach its
// index, and must refuse it in the codec's words.
bool is_cursor_refused(SimulatedCluster& cluster, const CursorCodec& codec, FeedCursor cursor) {
  const Result<LogIndex> index = capture_error([&] { return codec.decode_cursor(cursor); });
  if (std::holds_alternative<Error>(index)) return true;
  if (std::get<LogIndex>(index) >> 32 == 0) return false;
  const ReplicaId leader = wait_for_leader(cluster, cluster.get_replicas());
  const auto page = query_feed(cluster, leader, {.member = "bank01", .cursor = std::get<LogIndex>(index)});
  const auto* error = std::get_if<Error>(&page);
  return error != nullptr && std::string_view(error->what()).ends_with(unknown_recovery_cursor_text);
}

using Paths = std::vector<std::filesystem::path>;

constexpr size_t max_resubmitted_batch_count = 20;

void write_image(const DirectoryImage& image, const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  for (const auto& [name, content] : image.files) {
    std::filesystem::create_directories((directory / name).parent_path());
    get_posix_file_system()
        .open_file(directory / name, OpenMode::create_or_truncate)
        ->write_at(0, content.prefix);
    std::filesystem::resize_file(directory / name, content.size);
  }
}

DirectoryImage read_image(const std::filesystem::path& directory) {
  DirectoryImage image;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (!entry.is_regular_file()) continue;
    const Bytes content = read_file(get_posix_file_system(), entry.path());
    const size_t prefix_size = to_string_view(content).find_last_not_of('\0') + 1;
    image.files[entry.path().lexically_relative(directory)] = {to_bytes(ByteView(content).first(prefix_size)),
                                                               content.size()};
  }
  return image;
}

bool has_entry(const PromiseChecker& checker, EntryId id) {
  const std::optional<Leaf> leaf = checker.find_leaf(id.index);
  return leaf && leaf->id == id;
}

Bytes encode_entry(const PromiseChecker& checker, LogIndex index) {
  Bytes encoded;
  append_leaf(checker.find_leaf(index).value(), encoded);
  return encoded;
}

bool has_receipt(SimulatedCluster& cluster, ReplicaId replica, EntryId id) {
  const Result<StatusAnswer> result = query_status(cluster, replica, {id, true});
  const auto* answer = std::get_if<StatusAnswer>(&result);
  return answer != nullptr && answer->receipt.has_value();
}

std::vector<SharedBatch> list_resubmitted_batches(const PromiseChecker& checker) {
  const std::vector<SharedBatch> batches = checker.list_appended_batches();
  const auto last_batches = std::span(batches).last(std::min(batches.size(), max_resubmitted_batch_count));
  return {last_batches.begin(), last_batches.end()};
}

// No transfer that settled through `kept_index` may settle again after `resume_index`.
void check_no_repeated_settlement(const PromiseChecker& before, LogIndex kept_index,
                                  const PromiseChecker& after, LogIndex resume_index) {
  const auto list_settlements = [](const PromiseChecker& checker, IndexRange range) {
    std::vector<TransferFields> settlements;
    for (LogIndex index = range.first_index; index <= range.last_index; ++index) {
      if (const std::optional<Leaf> leaf = checker.find_leaf(index); leaf && is_settled_transfer(*leaf))
        settlements.push_back(std::get<TransferBody>(leaf->body).fields);
    }
    return settlements;
  };
  const std::vector<TransferFields> kept = list_settlements(before, {1, kept_index});
  for (const TransferFields& fields :
       list_settlements(after, {resume_index + 1, after.get_known_commit_index()})) {
    require_condition(std::ranges::count(kept, fields) == 0, "P4: reference {} settled twice",
                      fields.reference);
  }
}

Bytes read_last_leaf(const std::filesystem::path& data_directory, EntryId id) {
  Bytes leaf;
  LogStore(get_posix_file_system(), data_directory / "log", {})
      .replay_records(id.index, [&](const LogRecord& record) {
        if (const auto* frame = std::get_if<SharedFrame>(&record);
            frame && (*frame)->header.get_last_id() == id)
          leaf = to_bytes(build_frame_leaves(**frame).get_leaf(0));
        return true;
      });
  return leaf;
}

// Whether no log file or frames object in `directory_lists` has some entry before `snapshot`. It does not
// use the result of the salvage, so a frame that the salvage overlooks excuses nothing.
bool has_unstored_entry(const StoredSnapshot& snapshot, const std::vector<Paths>& directory_lists) {
  std::set<LogIndex> stored_indexes;
  const auto add_record = [&](const LogRecord& record) {
    const auto* frame = std::get_if<SharedFrame>(&record);
    if (frame == nullptr || !snapshot.manifest.log.terms.holds_entry((*frame)->header.get_last_id()))
      return true;
    for (uint64_t offset = 0; offset < (*frame)->header.entry_count; ++offset)
      stored_indexes.insert((*frame)->header.first_index + offset);
    return true;
  };
  for (const Paths& directories : directory_lists) {
    for (const std::filesystem::path& directory : directories) {
      for (const auto& files : {list_stored_log_files(directory), list_quarantined_log_files(directory)}) {
        for (const StoredLogFile& file : files) scan_stored_log_file(file, add_record);
      }
      SegmentFiles(directory, ObjectKind::frames).visit_files({1, UINT64_MAX}, [&](const SegmentFile& file) {
        if (const FramesObject object = read_frames_object(file); object.error.empty())
          std::ranges::for_each(object.frames, add_record);
      });
    }
  }
  return stored_indexes.size() < snapshot.id.last_id.index;
}

// Splits the audit of the last ledger at the snapshots of all, of which some are on other branches.
void check_split_audit(const AuditContext& context, const std::vector<AuditedLedger>& ledgers) {
  LedgerRanges ranges;
  for (const AuditedLedger& ledger : ledgers) {
    describe_failure([&] {
      const auto snapshot =
          load_certified_snapshot(context.pool, context.genesis, ledger.directory / "snapshots");
      ranges.splits[snapshot->id.last_id.index] = snapshot;
    });
  }
  const auto summarize_ledger = [](const AuditedLedger& ledger) {
    Bytes summary = encode_fields(ledger.last_index, ledger.commit_index, ledger.problems.empty());
    for (size_t position = 0; position < ledger.checkpoints.size(); ++position) {
      const auto [checkpoint, signers] = ledger.checkpoints.get_element(position);
      ByteWriter(summary).write_fields(checkpoint, signers);
    }
    return summary;
  };
  WorkerPool range_pool(2);
  const std::filesystem::path& directory = ledgers.back().directory;
  require_condition(summarize_ledger(replay_ranges(context, range_pool, directory, ranges)) ==
                        summarize_ledger(ledgers.back()),
                    "the split audit of {} differs from the whole one", directory.string());
}

}  // namespace

Disaster::Disaster(SimulatedCluster& cluster) : cluster_(cluster) {
  for (const ReplicaId id : list_replica_ids(cluster.get_replicas()))
    cluster.get_host(id).crash_process(CrashKind::power_loss);
  cluster.get_trace_monitor().finish_validation();
}

Paths Disaster::export_disks(SimulatedCluster& cluster, ReplicaSet replicas) const {
  Paths directories;
  for (const ReplicaId id : list_replica_ids(replicas)) {
    SimulatedHost& host = cluster.get_host(id);
    write_image(host.get_disk().copy_directory(host.get_options().data_directory),
                directories.emplace_back(directory_.get_path() / format_replica_name(id)));
  }
  return directories;
}

Paths Disaster::export_archives(SimulatedCluster& cluster) const {
  Paths directories;
  for (size_t index = 0; index < (cluster.get_options().has_archives ? 2 : 0); ++index) {
    write_image(cluster.get_archive_disk(index).copy_directory(archive_directory),
                directories.emplace_back(directory_.get_path() / fmt::format("archive{}", index)));
  }
  return directories;
}

bool Disaster::prepare_recovery(ReplicaSet survivors, bool uses_archives, size_t new_replica_count,
                                bool starts_at_genesis) {
  std::filesystem::remove_all(directory_.get_path() / "salvaged");
  required_index_ = 0;
  Paths sources = export_disks(cluster_, survivors);
  if (uses_archives) std::ranges::copy(export_archives(cluster_), std::back_inserter(sources));
  std::string warnings;
  const SalvageOptions options{
      .allow_damage = true,
      .starts_at_genesis = starts_at_genesis,
      .report_warning = [&](const std::string& warning) { warnings += warning + "\n"; }};
  const auto result =
      capture_error([&] { return select_ledger(cluster_.get_configurations(), sources, options); });
  if (const auto* error = std::get_if<Error>(&result)) {
    require_condition(error->get_code() == ErrorCode::not_found, "the salvage failed: {}", error->what());
    return false;
  }
  const auto& ledger = std::get<SalvagedLedger>(result);
  cluster_.get_context().log_line("salvaged entries {} to {}, with the snapshot at {}, from {}\n{}",
                                  ledger.get_first_copied_index(), ledger.last_index,
                                  ledger.source.start_id.index, ledger.source.directory.string(), warnings);
  for (const ReplicaId id : list_replica_ids(survivors)) {
    if (!has_missing_segment(warnings, id) && !cluster_.get_host(id).is_damaged())
      required_index_ = std::max(required_index_, cluster_.get_checker().get_certified_index(id));
  }
  base_ = ledger.base;
  has_lost_history_ = base_ && !base_->unarchived_history.missing_ranges.empty() &&
                      has_unstored_entry(*base_->snapshot, {sources, export_archives(cluster_)});

  std::vector<ReplicaRecord> replicas;
  const size_t first_id =
      std::bit_width(cluster_.get_configurations().get_used_replicas() | ledger.history.get_used_replicas());
  for (size_t id = first_id; id < first_id + new_replica_count; ++id)
    replicas.push_back(make_test_replica(static_cast<ReplicaId>(id)));
  Proposal proposal = propose_epoch(ledger, replicas, cluster_.get_context().get_wall_time());
  copy_ledger(ledger, directory_.get_path() / "salvaged", cluster_.get_context().get_wall_time(), proposal,
              cluster_.get_options().replica.log);
  history_ = ledger.history;
  history_.append_link(format_recovery_link(sign_test_proposal(proposal)));
  return true;
}

std::unique_ptr<SimulatedCluster> Disaster::start_cluster(size_t copy_count) const {
  ClusterOptions options = cluster_.get_options();
  options.seed = cluster_.get_context().get_random().draw_number();
  options.replica.configuration_history = history_;
  const std::vector<Recovery> recoveries = list_recoveries(history_);
  options.resume_leaves.resize(recoveries.size() - 1);
  options.resume_leaves.push_back(
      read_last_leaf(directory_.get_path() / "salvaged", recoveries.back().resume_id));
  const DirectoryImage salvaged = read_image(directory_.get_path() / "salvaged");
  return std::make_unique<SimulatedCluster>(options, [&](SimulatedCluster& recovered) {
    for (const Bytes& leaf : options.resume_leaves) recovered.get_checker().record_leaf(leaf);
    recovered.get_context().run_for(cluster_.get_context().get_time());
    for (size_t index = 0; index < 2; ++index) {
      recovered.get_archive_disk(index).restore_directory(
          archive_directory, cluster_.get_archive_disk(index).copy_directory(archive_directory));
    }
    const std::vector<ReplicaId> ids = list_replica_ids(recovered.get_replicas());
    for (const ReplicaId id : std::span(ids).first(copy_count))
      recovered.get_host(id).get_disk().restore_directory(options.replica.data_directory, salvaged);
  });
}

void Disaster::check_lost_entries(SimulatedCluster& recovered) const {
  const PromiseChecker& before = cluster_.get_checker();
  const PromiseChecker& after = recovered.get_checker();
  const Recovery recovery = get_recovery();
  const CursorCodec old_codec(cluster_.get_configurations());
  const CursorCodec new_codec(history_);
  const auto discarded_recoveries = list_unknown_recoveries(cluster_.get_configurations(), history_);
  for (LogIndex index = 1; index <= before.get_known_commit_index(); ++index) {
    const std::optional<Leaf> leaf = before.find_leaf(index);
    if (!leaf) continue;
    const std::string id = format_transaction_id(leaf->id);
    // The resume checkpoint of a discarded recovery had no receipt. The entry that it displaced can commit
    // again, which is a stated limit.
    if (std::ranges::count(discarded_recoveries, leaf->id, &Recovery::resume_id) > 0) continue;
    // The resume checkpoint has the ID of the first entry that it displaced. Replicas report that as invalid.
    if (has_entry(after, leaf->id) && leaf->id != recovery.resume_id) {
      require_condition(encode_entry(before, index) == encode_entry(after, index), "P4: ID {} is reused", id);
      recovered.get_context().increment_counter("recovery.kept_receipt");
      continue;
    }
    recovered.get_context().increment_counter(index < recovery.resume_id.index ? "recovery.replaced_receipt"
                                                                               : "recovery.lost_receipt");
    require_condition(index > required_index_, "P1: entry {} is lost, but a survivor co-signed index {}", id,
                      required_index_);
    require_condition(is_cursor_refused(recovered, new_codec, old_codec.encode_index(index)),
                      "the cursor of the lost entry {} is accepted", id);
  }
  for (const auto& entry : before.get_checkpoints()) {
    const Checkpoint& checkpoint = entry.second;
    const auto signers = capture_error([&] { return history_.get_certifying_configuration(checkpoint); });
    const bool is_accepted =
        signers.index() == 0 && std::get<0>(signers) == *cluster_.get_configurations().find_configuration(
                                                            checkpoint.configuration_number);
    require_condition(is_accepted == (has_entry(after, checkpoint.id) && checkpoint.id != recovery.resume_id),
                      "P2: the history {} the certificate of {}, contrary to the recovered ledger",
                      is_accepted ? "accepts" : "refuses", format_transaction_id(checkpoint.id));
  }
}

void Disaster::check_partial_history(SimulatedCluster& recovered) const {
  LostRanges lost_ranges;
  lost_ranges.load_signed_ranges({get_recovery()});
  require_condition(!lost_ranges.get_signed_ranges().empty(), "the recovery does not list the lost history");
  require_condition(get_recovery().resume_id.index >= required_index_,
                    "P1: the ledger resumes at index {}, but a survivor co-signed index {}",
                    get_recovery().resume_id.index, required_index_);
  commit_batch(recovered, make_transfer_batch(recovered, "after-loss"), recovered.get_replicas());
  const PromiseChecker& before = cluster_.get_checker();
  const PromiseChecker& after = recovered.get_checker();
  const LogIndex snapshot_index = base_->snapshot->id.last_id.index;
  for (const ReplicaId replica : list_replica_ids(recovered.get_replicas())) {
    const Duration deadline = recovered.get_context().get_time() + progress_timeout;
    for (LogIndex index = 1; index <= std::max(snapshot_index, required_index_); ++index) {
      if (lost_ranges.is_signed({index, index})) continue;
      const std::optional<Leaf> leaf = before.find_leaf(index);
      if (index > snapshot_index && !leaf) continue;
      const EntryId id =
          index > snapshot_index ? leaf->id : base_->snapshot->manifest.log.terms.get_entry_id(index);
      // Replicas report the ID of a resume checkpoint as invalid.
      if (std::ranges::count(list_recoveries(history_), id, &Recovery::resume_id) > 0) continue;
      while (!has_receipt(recovered, replica, id)) {
        require_condition(recovered.get_context().get_time() < deadline, "r{} has no receipt of entry {}",
                          replica, format_transaction_id(id));
        recovered.get_context().run_for(100ms);
      }
      require_condition(!leaf || encode_entry(before, index) == encode_entry(after, index),
                        "P1: entry {} has changed", format_transaction_id(id));
    }
    const SimulatedHost& host = recovered.get_host(replica);
    const bool is_healthy =
        recovered.get_context().run_until([&] { return host.get_status().is_healthy; }, progress_timeout);
    require_condition(is_healthy, "r{} is not healthy: {}", replica, host.get_status().health_detail);
  }
  // A batch whose answer needs the unavailable range executes, but ends with an error.
  for (const SharedBatch& batch : list_resubmitted_batches(before)) {
    if (const ReplicaId leader = recovered.find_leader(); leader != no_replica)
      recovered.submit_batch(leader, batch, [](const SubmitUpdate& /*update*/) {});
    recovered.get_context().run_for(200ms);
  }
  commit_batch(recovered, make_transfer_batch(recovered, "after-resubmission"), recovered.get_replicas());
  check_no_repeated_settlement(before, required_index_, after, get_recovery().resume_id.index);
  recovered.get_trace_monitor().finish_validation();
}

void Disaster::resubmit_batches(SimulatedCluster& recovered) const {
  for (const SharedBatch& batch : list_resubmitted_batches(cluster_.get_checker()))
    commit_batch(recovered, batch, recovered.get_replicas());
  audit_ledger(recovered);
}

void Disaster::check_audit(SimulatedCluster& recovered) const {
  WorkerPool pool(2);
  std::atomic<uint64_t> audited_bytes = 0;
  const Paths archives = export_archives(recovered);
  Paths disks = export_disks(cluster_, cluster_.get_replicas());
  std::ranges::copy(export_disks(recovered, recovered.get_replicas()), std::back_inserter(disks));
  Paths sources = archives;
  std::ranges::copy(disks, std::back_inserter(sources));
  const auto survey = std::make_shared<SourceSurvey>(history_);
  survey->add_sources(sources);
  const AuditContext context{
      history_.get_genesis(), archives, pool, audited_bytes, {survey, survey->find_current_epoch()}};
  std::vector<AuditedLedger> ledgers;
  for (const std::filesystem::path& directory : disks) ledgers.push_back(replay_ledger(context, directory));
  for (const AuditedLedger& ledger : ledgers) {
    std::string text;
    for (size_t position = 0; position < ledger.checkpoints.size(); ++position) {
      const auto [checkpoint, signers] = ledger.checkpoints.get_element(position);
      text += fmt::format(" {}{}", format_transaction_id(checkpoint.id), signers != 0 ? "*" : "");
    }
    recovered.get_context().log_line("checkpoints of {}, with * if certified:{}", ledger.directory.string(),
                                     text);
  }
  check_split_audit(context, ledgers);
  const auto passes_recovery = [&](const AuditedLedger& ledger) {
    return ledger.problems.empty() && ledger.get_last_checkpoint().id.term > get_recovery().get_base_term();
  };
  require_condition(std::ranges::any_of(ledgers, passes_recovery), "the audit accepts no new disk: {}",
                    ledgers.back().problems.empty() ? "too short" : ledgers.back().problems.front().message);
  for (const Finding& problem : compare_ledgers(ledgers, {}, history_).problems) {
    // A damaged disk may lack entries that its replica co-signed.
    require_condition(problem.message.find("has lost") != std::string::npos, "the audit reports that {}",
                      problem.message);
  }
}

}  // namespace lemark::simulation
