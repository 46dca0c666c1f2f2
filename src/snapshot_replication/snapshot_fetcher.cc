#include "snapshot_replication/snapshot_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// A failure discards the incomplete pieces, and a lossy link is often silent for seconds. So the limit
// doubles with each source that has timed out.
constexpr int initial_max_retry_count = 3;
constexpr int max_retry_doubling_count = 4;
constexpr size_t min_reduced_chunk_bytes = size_t{16} << 10;
// One connection between machines carries about 230 MB/s, so more senders would exceed a disk's rate.
constexpr size_t max_sender_count = 4;
// Bounds the downloaded pieces that wait for the disk. One job can be the load of the ledger.
constexpr size_t max_running_job_count = 7;

}  // namespace

void SnapshotFetcher::make_progress() {
  runtime_.publish_flag(status_.is_replacing_log, get_target_index() != 0);
  if (status_.is_awaiting_announcements)
    runtime_.publish_flag(status_.is_awaiting_announcements, runtime_.get_time() < startup_deadline_);
}

LogIndex SnapshotFetcher::get_target_index() const {
  if (!download_ || !download_->has_plan() || download_->is_repair) return 0;
  return download_->certified->snapshot->id.last_id.index;
}

bool SnapshotFetcher::is_current(const Cause& cause, uint64_t download_id) const {
  return download_ && download_->senders.contains(cause.sender) && download_->id == download_id;
}

bool SnapshotFetcher::lacks_entry(EntryId id) const {
  return id.index > consensus_.get_commit_id().index && !consensus_.get_terms().holds_entry(id);
}

uint64_t SnapshotFetcher::count_skipped_entries(LogIndex snapshot_index) const {
  return snapshot_index - std::min(snapshot_index, consensus_.get_last_id().index);
}

bool SnapshotFetcher::is_replication_stalled() const {
  return runtime_.get_time() - last_progress_time_ >
         runtime_.options.election_timeout * timeouts::replication_stall;
}

bool SnapshotFetcher::should_fetch(LogIndex snapshot_index) const {
  // The pieces would use up the reserve, without which the replica can neither run nor archive.
  if (!log_writer_.has_space_for_writes()) return false;
  if (const auto required_index = log_writer_.get_required_snapshot_index())
    return snapshot_index >= *required_index;
  const uint64_t entry_count = count_skipped_entries(snapshot_index);
  if (entry_count >= runtime_.options.snapshots.catch_up_entry_count && policy_.should_fetch(entry_count))
    return true;
  return snapshot_index > consensus_.get_commit_id().index && is_replication_stalled();
}

// Prefers a source that has not failed, then one in the same site, then one that does not lead.
std::vector<ReplicaId> SnapshotFetcher::rank_sources() const {
  const auto configuration = configurations_.get_latest();
  const ReplicaRecord* self = configuration->find_replica(runtime_.get_self());
  const Duration oldest_time =
      runtime_.get_time() - runtime_.options.election_timeout * timeouts::snapshot_announcement_lifetime;
  std::vector<std::tuple<uint64_t, bool, bool, ReplicaId>> ranks;
  for (const auto& [replica, source] : sources_) {
    if (source.announcement_time < oldest_time) continue;
    const ReplicaRecord* record = configuration->find_replica(replica);
    const bool is_remote = self == nullptr || record == nullptr || record->site != self->site;
    ranks.emplace_back(source.failure_count, is_remote, replica == leader_monitor_.get_leader(), replica);
  }
  std::ranges::sort(ranks);
  std::vector<ReplicaId> replicas(ranks.size());
  std::ranges::transform(ranks, replicas.begin(), [](const auto& rank) { return std::get<3>(rank); });
  return replicas;
}

ReplicaId SnapshotFetcher::select_source() const {
  for (const ReplicaId replica : rank_sources()) {
    if (snapshotter_.is_repairing() || should_fetch(sources_.at(replica).index)) return replica;
  }
  return no_replica;
}

void SnapshotFetcher::handle_message(const Cause& cause, const SnapshotAnnouncement& message) {
  // Every peer announces once per election timeout, so waiting that long reveals the nearest source.
  if (sources_.empty()) next_download_time_ = runtime_.get_time() + runtime_.options.election_timeout;
  Source& source = sources_[cause.sender];
  source.index = message.index;
  source.announcement_time = runtime_.get_time();
}

void SnapshotFetcher::start_download(ReplicaId source) {
  const uint64_t id = runtime_.environment.draw_random_number();
  download_ = Download{.cause = {.sender = source},
                       .id = id,
                       .assembler = PieceAssembler(id, chunk_bytes_),
                       .senders = {{source, {runtime_.get_time()}}},
                       .lease_time = runtime_.get_time()};
}

// Before the first snapshot is certified, no peer announces or offers one, but they hold the same pieces.
void SnapshotFetcher::start_repair_without_offer() {
  std::vector<std::pair<uint64_t, ReplicaId>> peers;
  for (const ReplicaRecord& replica : configurations_.get_latest()->replicas) {
    if (replica.id != runtime_.get_self()) peers.emplace_back(sources_[replica.id].failure_count, replica.id);
  }
  if (peers.empty()) return;
  start_download(std::ranges::min(peers).second);
  download_->is_repair = true;
  request_damaged_pieces();
  continue_download();
}

void SnapshotFetcher::request_damaged_pieces() {
  const std::set<PieceId> pieces = snapshotter_.get_store().get_pieces().get_damaged_pieces();
  request_pieces({pieces.begin(), pieces.end()});
}

void SnapshotFetcher::fail_download(ReplicaId source, std::string_view reason) {
  spdlog::warn("the snapshot transfer from {} failed: {}", format_replica_name(source), reason);
  runtime_.environment.increment_counter("snapshot_transfer_failed");
  ++sources_[source].failure_count;
  next_download_time_ = runtime_.get_time() + runtime_.options.election_timeout;
  download_.reset();
}

void SnapshotFetcher::handle_message(const Cause& cause, const SnapshotOffer& message) {
  if (!is_current(cause, message.download_id) || !download_->is_awaiting_offer()) return;
  const SnapshotId snapshot = message.proof.parse_attestation().snapshot;
  if (snapshot.manifest.size == 0 || snapshot.manifest.size > max_manifest_bytes) {
    throw_error(ErrorCode::invalid_argument, "the offered manifest has {} bytes", snapshot.manifest.size);
  }
  // The messenger then requests the links, and the request for the offer is repeated.
  if (snapshot.configuration_number > configurations_.get_latest()->number)
    throw_error(ErrorCode::not_found, "the offered snapshot has the unknown configuration {}",
                snapshot.configuration_number);
  download_->is_repair = !lacks_entry(snapshot.last_id);
  if (download_->is_repair && !snapshotter_.is_repairing()) {
    return fail_download(cause.sender, "the log already holds the offered snapshot");
  }
  download_->cause = cause;
  download_->proof = message.proof;
  if (snapshot.last_id.index <= snapshotter_.get_built_index()) {
    request_damaged_pieces();
  } else {
    download_->assembler.add_piece(snapshot.manifest);
  }
  continue_download();
}

void SnapshotFetcher::handle_message(const Cause& cause, const SnapshotChunk& message) {
  if (!is_current(cause, message.download_id)) return;
  if (message.tail.empty()) {
    if (cause.sender == download_->cause.sender) {
      return fail_download(cause.sender, "the source cannot read the snapshot");
    }
    download_->assembler.reassign_piece(cause.sender, message.piece);
    return continue_download();
  }
  if (!download_->assembler.accept_chunk(cause.sender, message)) return;
  download_->senders[cause.sender] = {runtime_.get_time()};
  for (AssembledPiece& piece : download_->assembler.take_complete_pieces()) {
    if (!download_->has_piece_list) return store_manifest(std::move(piece));
    runtime_.environment.increment_counter("snapshot_piece_fetched");
    submit_download_job(JobQueue::history, cause.sender,
                        [this, piece = std::move(piece)](SnapshotStore& store) -> Completion {
                          store.get_pieces().write_piece(piece.id, piece.verify_content());
                          return [this, id = piece.id] { download_->unstored_resident_pieces.erase(id); };
                        });
  }
  continue_download();
}

void SnapshotFetcher::submit_download_job(JobQueue queue, ReplicaId source, DownloadJob job) {
  ++download_->running_job_count;
  SnapshotStore& store = snapshotter_.get_store();
  runtime_.submit_job(queue,
                      [this, &store, source, id = download_->id, job = std::move(job)]() -> Completion {
                        return [this, source, id, result = capture_error([&] { return job(store); })] {
                          const auto* error = std::get_if<Error>(&result);
                          if (error != nullptr && error->get_code() == ErrorCode::io_failure) throw *error;
                          if (!download_ || download_->id != id) return;
                          if (error != nullptr) return fail_download(source, error->what());
                          --download_->running_job_count;
                          if (const auto& completion = std::get<Completion>(result)) completion();
                          if (download_) continue_download();
                        };
                      });
}

void SnapshotFetcher::store_manifest(AssembledPiece piece) {
  submit_download_job(JobQueue::snapshot, download_->cause.sender,
                      [this, piece = std::move(piece), proof = *download_->proof,
                       known = configurations_.get_configurations()](SnapshotStore& store) -> Completion {
                        return plan_requests(store,
                                             store.add_manifest(*known, proof, piece.verify_content()));
                      });
}

// The key directory comes first. Until it names the runs, those of an earlier download must not be removed.
Completion SnapshotFetcher::plan_requests(SnapshotStore& store, CertifiedSnapshot certified) {
  const PieceStore& pieces = store.get_pieces();
  const auto list_missing_pieces = [&](const std::set<PieceId>& ids) {
    const std::vector<PieceId> unverified = pieces.list_unverified_pieces(ids);
    snapshotter_.create_parallel_loop()(unverified.size(),
                                        [&](size_t index) { pieces.verify_piece(unverified[index]); });
    return pieces.list_missing_pieces(ids);
  };
  std::vector<PieceId> missing_pieces;
  if (const KeyDirectory& keys = certified.snapshot->manifest.keys; !keys.is_loaded()) {
    missing_pieces = list_missing_pieces({keys.pieces.begin(), keys.pieces.end()});
    if (missing_pieces.empty()) certified = store.load_key_directory(certified);
  }
  if (missing_pieces.empty())
    missing_pieces = list_missing_pieces(certified.snapshot->manifest.list_pieces());
  return [this, certified, missing_pieces] {
    if (certified.snapshot->manifest.keys.is_loaded()) return follow_plan(certified, missing_pieces);
    download_->certified = certified;
    request_pieces(missing_pieces);
  };
}

void SnapshotFetcher::follow_plan(const CertifiedSnapshot& certified, std::vector<PieceId> missing_pieces) {
  const LogIndex index = certified.snapshot->id.last_id.index;
  uint64_t missing_bytes = 0;
  for (const PieceId& id : missing_pieces) missing_bytes += id.size;
  policy_.set_missing_bytes(missing_bytes);
  if (!snapshotter_.is_repairing() && !log_writer_.get_required_snapshot_index() &&
      !is_replication_stalled() && !policy_.should_fetch(count_skipped_entries(index))) {
    spdlog::info("replicating the log instead of {} bytes of the snapshot at index {}", missing_bytes, index);
    runtime_.environment.increment_counter("snapshot_declined");
    return finish_download();
  }
  download_->certified = certified;
  std::set<PieceId>& resident_pieces = download_->unstored_resident_pieces;
  const std::set<PieceId> missing_set(missing_pieces.begin(), missing_pieces.end());
  certified.snapshot->manifest.visit_resident_pieces([&](const PieceId& id) {
    if (missing_set.contains(id)) resident_pieces.insert(id);
  });
  // One sender supplies a whole piece, so a large one at the end would leave the others idle.
  std::ranges::stable_sort(missing_pieces, std::greater(), [&](const PieceId& id) {
    return std::pair(resident_pieces.contains(id), id.size);
  });
  request_pieces(missing_pieces);
  partial_snapshot_ = certified.snapshot;
  remove_abandoned_pieces();
  spdlog::info("fetching {} pieces ({} bytes) of the snapshot at index {} from {} and {} more peers",
               missing_pieces.size(), missing_bytes, index, format_replica_name(download_->cause.sender),
               download_->senders.size() - 1);
}

// The leader's uplink carries the live frames, so it sends pieces only if it is the source.
void SnapshotFetcher::request_pieces(const std::vector<PieceId>& pieces) {
  for (const PieceId& id : pieces) download_->assembler.add_piece(id);
  download_->has_piece_list = true;
  const uint64_t max_failure_count = sources_.at(download_->cause.sender).failure_count;
  for (const ReplicaId replica : rank_sources()) {
    if (replica != leader_monitor_.get_leader() && sources_.at(replica).failure_count <= max_failure_count &&
        download_->senders.size() < max_sender_count) {
      download_->senders.try_emplace(replica);
    }
  }
}

void SnapshotFetcher::continue_download() {
  Download& download = *download_;
  if (download.running_job_count >= max_running_job_count) return;
  const auto send_requests = [&](ReplicaId replica) {
    if (download.assembler.get_outstanding_requests(replica).empty()) {
      Sender& sender = download.senders.at(replica);
      sender.wait_start_time = sender.last_progress_time = runtime_.get_time();
    }
    while (const auto request = download.assembler.take_next_request(replica)) {
      messenger_.send_message(replica, *request);
    }
  };
  send_requests(download.cause.sender);  // It is the nearest, and is sure to have every piece.
  for (const auto& [replica, sender] : download.senders) send_requests(replica);
  if (download.has_plan() && download.unstored_resident_pieces.empty() && !download.is_load_started)
    load_snapshot();
  if (!download.has_piece_list || !download.assembler.is_finished() || download.running_job_count > 0) return;
  if (!download.certified) return finish_download();
  if (download.has_plan()) return save_snapshot();
  submit_download_job(JobQueue::snapshot, download.cause.sender,
                      [this, certified = *download.certified](SnapshotStore& store) {
                        return plan_requests(store, certified);
                      });
}

void SnapshotFetcher::load_snapshot() {
  download_->is_load_started = true;
  submit_download_job(
      JobQueue::snapshot, download_->cause.sender,
      [this, snapshot = download_->certified->snapshot,
       hash_seed = runtime_.environment.draw_random_number()](SnapshotStore& store) -> Completion {
        const auto loaded = std::make_shared<LoadedSnapshot>(
            store.load_resident_state(snapshot, hash_seed, snapshotter_.create_parallel_loop()));
        return [this, loaded] { download_->loaded = loaded; };
      });
}

void SnapshotFetcher::save_snapshot() {
  submit_download_job(JobQueue::snapshot, download_->cause.sender,
                      [this, certified = *download_->certified, is_repair = download_->is_repair,
                       loaded = download_->loaded](SnapshotStore& store) -> Completion {
                        store.require_all_pieces(*certified.snapshot);
                        if (const uint8_t version = certified.snapshot->manifest.summary.manifest_version;
                            version > 1)
                          runtime_.environment.record_format_version(version);
                        if (!is_repair) store.save_certified(certified);
                        return [this, certified, loaded, is_repair] {
                          const Cause cause = download_->cause;
                          finish_download();
                          if (is_repair) {
                            snapshotter_.replace_builds(certified.snapshot, std::move(*loaded));
                          } else if (lacks_entry(certified.snapshot->id.last_id)) {
                            policy_.record_installation();
                            snapshotter_.install_snapshot(certified, std::move(*loaded), cause);
                          }
                        };
                      });
}

// The rest of an unusable snapshot stays, since its missing piece may yet be supplied.
void SnapshotFetcher::remove_abandoned_pieces() {
  if (log_writer_.get_required_snapshot_index()) return;
  runtime_.submit_job(JobQueue::snapshot, [&store = snapshotter_.get_store()] {
    store.remove_unused_pieces();
    return Completion();
  });
}

void SnapshotFetcher::finish_download() {
  if (download_->is_repair) next_download_time_ = runtime_.get_time() + runtime_.options.heartbeat_interval;
  download_.reset();
  chunk_bytes_ = runtime_.options.snapshots.chunk_bytes;
  slow_source_count_ = 0;
  retry_doubling_count_ = 0;
  partial_snapshot_ = nullptr;
  startup_deadline_ = {};
  last_progress_time_ = runtime_.get_time();
}

// Repeating the requests would only queue copies behind the chunk that is arriving.
void SnapshotFetcher::observe_partial_chunks() {
  for (auto& [replica, sender] : download_->senders) {
    const Duration time = input_monitor_.get_progress_time(replica, Channel::bulk);
    if (time > sender.last_progress_time &&
        time - sender.wait_start_time <
            runtime_.options.election_timeout * timeouts::max_bulk_message_duration) {
      sender.last_progress_time = time;
      sender.has_partial_chunk = true;
    }
  }
}

ReplicaId SnapshotFetcher::find_slow_sender() {
  const Duration overdue_time =
      runtime_.get_time() - runtime_.options.election_timeout * timeouts::snapshot_request;
  for (const auto& [replica, sender] : download_->senders) {
    if (!sender.has_partial_chunk || sender.wait_start_time > overdue_time ||
        download_->assembler.get_outstanding_requests(replica).empty()) {
      continue;
    }
    ReplicaSet candidates = 0;
    for (const ReplicaId peer : rank_sources()) {
      if (download_->assembler.get_outstanding_requests(peer).empty() &&
          (snapshotter_.is_repairing() || should_fetch(sources_.at(peer).index))) {
        candidates |= to_replica_set(peer);
      }
    }
    if (bandwidth_monitor_.poll_faster_sender(replica, candidates)) return replica;
  }
  return no_replica;
}

void SnapshotFetcher::remove_sender(ReplicaId replica) {
  download_->assembler.reassign_pieces(replica);
  download_->senders.erase(replica);
  continue_download();
}

// The limit lets a slow source finish if the faster peers do not deliver the snapshot.
void SnapshotFetcher::replace_slow_sender() {
  if (slow_source_count_ >= configurations_.get_latest()->replicas.size()) return;
  const ReplicaId replica = find_slow_sender();
  if (replica == no_replica) return;
  if (replica != download_->cause.sender) return remove_sender(replica);
  ++slow_source_count_;
  fail_download(replica, "another peer sends much faster");
}

// Chunk requests renew it too, but on a slow link they are too rare. The repeated offer is ignored.
void SnapshotFetcher::renew_lease() {
  const Duration now = runtime_.get_time();
  if (!download_->proof || now - download_->lease_time <
                               runtime_.options.election_timeout * timeouts::snapshot_lease_renewal_interval)
    return;
  download_->lease_time = now;
  messenger_.send_message(download_->cause.sender, SnapshotRequest{download_->id});
}

// The source gets several tries. Another sender that is silent leaves its pieces to the rest.
void SnapshotFetcher::retry_requests() {
  Download& download = *download_;
  const auto has_timed_out = [&](ReplicaId replica) {
    const Duration elapsed_time = runtime_.get_time() - download.senders.at(replica).last_progress_time;
    return elapsed_time > runtime_.options.election_timeout * timeouts::snapshot_request &&
           (download.is_awaiting_offer() || !download.assembler.get_outstanding_requests(replica).empty());
  };
  const ReplicaId source = download.cause.sender;
  if (has_timed_out(source)) {
    Sender& sender = download.senders.at(source);
    if (++sender.retry_count > initial_max_retry_count << retry_doubling_count_) {
      retry_doubling_count_ = std::min(retry_doubling_count_ + 1, max_retry_doubling_count);
      // A lossy link closes its connections before a large chunk is complete.
      if (sender.has_partial_chunk)
        chunk_bytes_ = std::max(chunk_bytes_ / 8, std::min(chunk_bytes_, min_reduced_chunk_bytes));
      return fail_download(source, "the source does not answer");
    }
    sender.last_progress_time = runtime_.get_time();
    if (download.is_awaiting_offer()) messenger_.send_message(source, SnapshotRequest{download.id});
    for (const ChunkRequest& request : download.assembler.get_outstanding_requests(source)) {
      messenger_.send_message(source, request);
    }
  }
  const auto silent =
      std::ranges::find_if(download.senders, [&](const auto& entry) { return has_timed_out(entry.first); });
  if (silent != download.senders.end()) remove_sender(silent->first);
}

void SnapshotFetcher::handle_tick() {
  const Duration now = runtime_.get_time();
  startup_deadline_ = std::min(
      startup_deadline_, now + runtime_.options.election_timeout * timeouts::snapshot_announcement_wait);
  const LogIndex commit_index = consensus_.get_commit_id().index;
  const bool is_up_to_date =
      std::ranges::none_of(sources_, [&](const auto& entry) { return entry.second.index > commit_index; });
  if (std::exchange(observed_commit_index_, commit_index) != commit_index || is_up_to_date)
    last_progress_time_ = now;
  // A replica that catches up commits only every few checkpoints, which can take long on a slow link.
  if (const LogIndex index = consensus_.get_last_checkpoint().id.index; index > max_checkpoint_index_) {
    max_checkpoint_index_ = index;
    last_progress_time_ = now;
  }
  if (runtime_.status.receiver.is_backlogged) policy_.record_backlog();
  if (is_up_to_date && !runtime_.status.receiver.is_behind) policy_.finish_catch_up();
  last_progress_time_ = std::max(last_progress_time_, frame_receiver_.get_input_time());
  if (partial_snapshot_ && partial_snapshot_->id.last_id.index <= commit_index) partial_snapshot_ = nullptr;
  const bool lacks_space = !is_up_to_date && !log_writer_.has_space_for_writes();
  if (!std::exchange(lacked_space_, lacks_space) && lacks_space) remove_abandoned_pieces();

  if (get_target_index() != 0 && !download_->assembler.is_finished() && !log_writer_.has_space_for_writes()) {
    fail_download(download_->cause.sender, "this replica's disk is nearly full");
  } else if (download_) {
    observe_partial_chunks();
    renew_lease();
    retry_requests();
    if (download_) replace_slow_sender();
  } else if ((!is_up_to_date || snapshotter_.is_repairing()) && now >= next_download_time_) {
    if (const ReplicaId source = select_source(); source != no_replica) {
      start_download(source);
      messenger_.send_message(source, SnapshotRequest{download_->id});
    } else if (snapshotter_.is_repairing()) {
      start_repair_without_offer();
    }
  }
}

}  // namespace lemark
