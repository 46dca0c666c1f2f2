#include "snapshot_replication/log_replay.h"

#include <spdlog/spdlog.h>

#include "runtime/reload_required.h"
#include "runtime/timeouts.h"

namespace lemark {
namespace {

// A certificate costs several signature checks, so only one per this many entries is verified.
constexpr uint64_t entries_per_commit = 20'000;

}  // namespace

void LogReplay::prepare_frames(std::span<const SharedFrame> frames) {
  const PreparationBasis basis = ledger_.get_preparation_basis();
  preparations_.assign(frames.size(), {});
  runtime_.environment.run_parallel_loop(frames.size(), frames.size() / 2, [&](size_t index) {
    preparations_[index] = capture_error([&] {
      FramePreparation preparation{decompress_batches(frames[index]->batches)};
      preparation.lookup = look_up_batches(nullptr, preparation.batches);
      preparation.transfers = prepare_transfers(basis, preparation.batches);
      preparation.stated_leaves = hash_stated_leaves(*frames[index], preparation.batches);
      return preparation;
    });
  });
}

bool LogReplay::accept_record(const LogRecord& record) {
  if (const auto* frame = std::get_if<SharedFrame>(&record)) return accept_frame(*frame);
  remember_certificate(std::get<CommitCertificate>(record));
  return true;
}

void LogReplay::finish_replay() {
  // A certified root covers the members' signatures, so only uncommitted frames need that check.
  for (LogIndex index = consensus_.get_commit_id().index + 1; index <= consensus_.get_last_id().index;) {
    const Frame& frame = *frame_log_.find_frame(index)->frame;
    const auto batches = capture_error(
        [&] { return verify_frame_batches(runtime_.get_origin(frame.header.first_index), frame); });
    if (const auto* error = std::get_if<Error>(&batches)) {
      throw_error(ErrorCode::corrupt_data,
                  "the stored frame at index {} is forged: {}; move {} aside to recover from the peers",
                  index, error->what(), runtime_.options.data_directory.string());
    }
    index += frame.header.entry_count;
  }
  if (consensus_.get_last_id() > consensus_.get_durable_id()) {
    log_.record_sync(consensus_.get_last_id(), log_writer_.get_store().get_synced_index());
  }
}

bool LogReplay::accept_frame(const SharedFrame& frame) {
  Result<FramePreparation> result = std::move(preparations_.at(0));
  preparations_.pop_front();
  auto* preparation = std::get_if<FramePreparation>(&result);
  if (preparation != nullptr) {
    // An Error from a damaged run aborts the replay, which leaves the log as it is.
    preparation->lookup =
        replay_check_.look_up_frame(*frame, preparation->batches, std::move(preparation->lookup.value()));
  }
  try {
    if (preparation == nullptr) throw Error(std::get<Error>(result));
    if (frame->header.get_previous_id() != consensus_.get_last_id()) {
      throw_error(ErrorCode::corrupt_data, "it does not follow entry {}",
                  format_transaction_id(consensus_.get_last_id()));
    }
    frame_log_.accept_frame(frame, *preparation, {});
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) throw;
    spdlog::error("the stored frame at index {} is invalid, so the log ends before it: {}",
                  frame->header.first_index, error.what());
    runtime_.environment.increment_counter("stored_frame_invalid");
    return false;
  }
  runtime_.environment.record_format_version(frame->get_version());
  replay_check_.accept_frame(frame->header.get_last_id());
  if (frame->certificate) remember_certificate(*frame->certificate);
  return true;
}

void LogReplay::remember_certificate(const CommitCertificate& certificate) {
  if (consensus_.find_checkpoint(certificate.checkpoint.id) == nullptr) return;
  if (!certificate_ || certificate.checkpoint.id > certificate_->checkpoint.id) certificate_ = certificate;
  if (log_.count_uncommitted_entries() >= entries_per_commit) apply_certificate();
}

void LogReplay::apply_certificate() {
  if (!certificate_) return;
  // The commit can build a snapshot. An Error from that leaves it half done, and must stop the replica.
  const auto signers = capture_error([&] { return signatures_.verify_certificate(*certificate_); });
  if (const auto* error = std::get_if<Error>(&signers)) {
    spdlog::error("ignored an invalid stored certificate: {}", error->what());
    runtime_.environment.increment_counter("stored_certificate_invalid");
  } else {
    certifier_.learn_certificate(*certificate_, {});
  }
  certificate_.reset();
}

void LogReplay::start_replay() {
  // A voter that is not recovering has promised nothing in that log, and may lead before a snapshot arrives.
  const bool may_wait = consensus_.is_recovering() || !consensus_.is_voter(runtime_.get_self());
  if (!may_wait || !snapshotter_.has_unusable_snapshot()) return replay_log();
  const LogIndex start_index = log_writer_.get_store().find_contiguous_start();
  if (start_index <= 1) return replay_log();
  spdlog::warn("the log is complete only from index {} on, so its replay waits for a peer's snapshot",
               start_index);
  runtime_.environment.increment_counter("replay_deferred");
  log_writer_.set_required_snapshot_index(start_index - 1);
  last_tick_time_ = runtime_.get_time();
}

void LogReplay::handle_tick() {
  if (!log_writer_.get_required_snapshot_index()) return;
  const Duration elapsed_time = runtime_.get_time() - std::exchange(last_tick_time_, runtime_.get_time());
  const EntryId peer_checkpoint = election_.get_candidate_checkpoint();
  const bool has_source = leader_monitor_.get_leader() != no_replica ||
                          (!consensus_.is_signer_lost() && peer_checkpoint.index > 0 &&
                           peer_checkpoint >= consensus_.get_signer_state().mark);
  if (has_source) last_source_time_ = runtime_.get_time();
  // Shorter gaps, as between two leaders, only suspend the timeout.
  if (runtime_.get_time() - last_source_time_ >
      runtime_.options.election_timeout * timeouts::snapshot_source_absence)
    wait_duration_ = {};
  if (!has_source || snapshot_fetcher_.is_downloading()) return;
  wait_duration_ += elapsed_time;
  if (wait_duration_ < runtime_.options.election_timeout * timeouts::snapshot_wait) return;
  spdlog::warn("no peer has sent a snapshot that the log continues, so the log is replayed from genesis");
  replay_log();
}

void LogReplay::make_progress() {
  if (log_writer_.get_required_snapshot_index() && snapshotter_.get_certified()) replay_log();
}

void LogReplay::replay_log() {
  log_writer_.set_required_snapshot_index(std::nullopt);
  runtime_.environment.register_keys(*ledger_.get_configuration());
  frame_log_.set_replaying(true);
  LogStore& store = log_writer_.get_store();
  const LogIndex base_index = consensus_.get_last_id().index;
  try {
    store.replay_records(
        base_index + 1, [this](const LogRecord& record) { return accept_record(record); },
        [this](std::span<const SharedFrame> frames) { prepare_frames(frames); });
    preparations_.clear();
    if (const auto& certified = snapshotter_.get_certified()) {
      // A crash may have interrupted the snapshot's installation, and left a divergent tail below it.
      if (consensus_.get_last_id().index == base_index) store.restart_at(base_index + 1);
      certifier_.learn_certificate(certified->proof.certificate, {});
    }
    // Like the commit above, this one can build a snapshot, whose compaction reads runs.
    apply_certificate();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corrupt_data || !snapshotter_.is_repairing()) throw;
    snapshotter_.get_store().get_pieces().remove_damaged_pieces();
    runtime_.environment.increment_counter("replay_aborted_by_damaged_run");
    throw ReloadRequired(fmt::format("{}; it was removed from {}, and the next start rebuilds the snapshot",
                                     error.what(), (runtime_.options.data_directory / "snapshots").string()));
  }
  finish_replay();
  frame_log_.set_replaying(false);
}

}  // namespace lemark
