// Starting from a snapshot: the stored one at a restart, or one that a peer has sent.

#include <spdlog/spdlog.h>

#include "receipt/recovery.h"
#include "snapshot_replication/snapshotter.h"

namespace lemark {
namespace {

// Each hashes about 1.2 GB/s.
constexpr size_t filter_loader_count = 8;

// A data directory from before a disaster recovery may hold a snapshot that is not part of the ledger.
void reject_discarded_certificate(const ConfigurationHistory& known, const CertifiedSnapshot& certified) {
  const Checkpoint& checkpoint = certified.proof.certificate.checkpoint;
  const std::vector<Recovery> executed_recoveries =
      list_recoveries(certified.snapshot->manifest.summary.configuration_state.history);
  for (const Recovery& recovery : list_recoveries(known)) {
    if (std::ranges::count(executed_recoveries, recovery.salt, &Recovery::salt) > 0 ||
        recovery.is_unskipped_certificate(certified.proof.certificate))
      continue;
    if (!recovery.has_discarded_entry(checkpoint.id) || known.is_resume_checkpoint(checkpoint)) continue;
    throw_error(ErrorCode::bad_signature,
                "its certificate of {} was discarded by the recovery that resumed from {}",
                format_transaction_id(checkpoint.id), format_transaction_id(recovery.resume_id));
  }
}

}  // namespace

ParallelLoop Snapshotter::create_parallel_loop() const {
  return [&environment = runtime_.environment](size_t count, const LoopBody& body) {
    environment.run_parallel_loop(count, count - std::min<size_t>(count, 1), body);
  };
}

// A lookup that needs a filter before its job has reached it loads the filter itself.
void Snapshotter::load_filters(const BuilderState& state) {
  const auto loads = std::make_shared<std::vector<std::function<void()>>>();
  for (const auto& run : state.keys.list_runs()) loads->emplace_back([run] { run->load_filter(); });
  for (const auto& run : state.runs.list_runs()) loads->emplace_back([run] { run->load_filter(); });
  const uint64_t load_count = ++filter_load_count_;
  for (size_t loader = 0; loader < std::min(filter_loader_count, loads->size()); ++loader) {
    runtime_.environment.submit_job(
        JobQueue::history, [this, load_count, loads, loader, snapshot = state.snapshot] {
          for (size_t offset = loader; offset < loads->size() && filter_load_count_ == load_count;
               offset += filter_loader_count) {
            // Damage starts a repair, and the first lookup that needs the filter reports any other Error.
            describe_failure((*loads)[offset]);
          }
          return Completion();
        });
  }
}

void Snapshotter::reset_builder(BuilderState state) {
  load_filters(state);
  runtime_.submit_job(JobQueue::snapshot, [this, state = std::make_shared<BuilderState>(std::move(state))] {
    store_.reset_builder(std::move(*state));
    return Completion();
  });
}

void Snapshotter::replace_builds(const SharedSnapshot& snapshot, LoadedSnapshot loaded) {
  // The certificate that would commit the snapshot point may follow a frame that needs the damaged run.
  const Checkpoint& checkpoint = snapshot->manifest.log.checkpoint;
  const Checkpoint* own_checkpoint = consensus_.find_checkpoint(checkpoint.id);
  if (checkpoint.id > consensus_.get_commit_id() && own_checkpoint != nullptr &&
      *own_checkpoint == checkpoint) {
    ledger_.substitute_stored_references(loaded.ledger.get_stored_references(), checkpoint.id.index);
    replay_check_.confirm_frames_through(checkpoint.id.index);
    retain_damage_marks(snapshot);
    return runtime_.environment.increment_counter("snapshot_references_substituted");
  }
  const auto is_replaced = [&](const auto& input) {
    return input->log.checkpoint.id == snapshot->id.last_id;
  };
  if (is_building_ || std::ranges::none_of(build_queue_, is_replaced)) return;
  const BuiltSnapshot built{snapshot, loaded.ledger.get_stored_references()};
  for (; !is_replaced(build_queue_.front()); build_queue_.pop_front()) {
    ledger_.replace_stored_references(built.references);
  }
  finish_build(built);
  reset_builder(std::move(loaded.builder_state));
  free_on_snapshot_queue(std::make_shared<Ledger>(std::move(loaded.ledger)));
  runtime_.environment.increment_counter("snapshot_build_replaced");
}

void Snapshotter::restore_snapshot(const ConfigurationHistory& known) {
  std::optional<CertifiedSnapshot> certified;
  std::optional<LoadedSnapshot> loaded;
  store_.get_pieces().restore_unreadable_pieces();
  try {
    certified = store_.read_certified(known);
    if (certified) {
      reject_discarded_certificate(known, *certified);
      loaded = store_.load_snapshot(certified->snapshot, runtime_.environment.draw_random_number(),
                                    create_parallel_loop());
    } else {
      has_unusable_snapshot_ = store_.get_pieces().has_any_piece();
    }
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) throw;
    spdlog::error("the stored snapshot is unusable: {}", error.what());
    has_unusable_snapshot_ = true;
    runtime_.environment.increment_counter("stored_snapshot_invalid");
  }
  // A replay that follows a fetch cannot repair a run, so each damaged one would cost another reload.
  if (!loaded) return store_.get_pieces().mark_all_unverified();
  prepare_replay(*certified, std::move(*loaded), {});
  runtime_.environment.increment_counter("snapshot_restored");
}

// The replay builds snapshots on this thread, and no job uses the builder before it ends.
void Snapshotter::prepare_replay(const CertifiedSnapshot& certified, LoadedSnapshot loaded,
                                 const Cause& cause) {
  load_filters(loaded.builder_state);
  store_.reset_builder(std::move(loaded.builder_state));
  adopt_snapshot(certified, std::move(loaded.ledger), cause);
}

void Snapshotter::install_snapshot(const CertifiedSnapshot& certified, LoadedSnapshot loaded,
                                   const Cause& cause) {
  const LogIndex index = certified.snapshot->id.last_id.index;
  if (log_writer_.get_required_snapshot_index()) {
    prepare_replay(certified, std::move(loaded), cause);
  } else {
    reset_builder(std::move(loaded.builder_state));
    free_on_snapshot_queue(std::make_shared<Ledger>(std::move(ledger_)));
    adopt_snapshot(certified, std::move(loaded.ledger), cause);
    log_writer_.rewrite_log([index](LogStore& store) { store.restart_at(index + 1); });
    certifier_.learn_certificate(certified.proof.certificate, cause);
  }
  runtime_.environment.increment_counter("snapshot_installed");
  spdlog::info("installed the snapshot at index {} from {}", index, format_replica_name(cause.sender));
}

void Snapshotter::adopt_snapshot(const CertifiedSnapshot& certified, Ledger ledger, const Cause& cause) {
  const LogSummary& log = certified.snapshot->manifest.log;
  ledger_ = std::move(ledger);
  log_.install_snapshot({{log.checkpoint, certified.proof.proposal_signature},
                         std::make_shared<const ElectionCertificate>(log.election)},
                        log.terms, cause);
  frame_log_.forget_frames(certified.snapshot->manifest.summary.manifest_version);

  certified_ = certified;
  built_ = certified.snapshot;
  candidates_.clear();
  build_queue_.clear();
  weighted_entry_count_ = 0;
  frame_bytes_ = 0;
}

}  // namespace lemark
