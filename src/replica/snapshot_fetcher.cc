#include "replica/snapshot_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replica/certifier.h"
#include "replica/leader_monitor.h"
#include "replica/snapshot_keeper.h"

namespace lemark {
namespace {

// In election timeouts.
constexpr int announcement_lifetime = 3;
constexpr int replication_stall_timeout = 3;
constexpr int request_timeout = 2;
constexpr int startup_duration = 4;

constexpr int max_retry_count = 3;
// Bounds the downloaded pieces that wait for the disk.
constexpr size_t max_running_job_count = 4;

}  // namespace

bool SnapshotFetcher::should_pause_replication() const {
  const SnapshotOptions& options = context_.options.snapshots;
  const bool is_far_behind =
      context_.certifier->get_highest_certified_id().index >=
      context_.consensus.get_last_id().index + options.catch_up_entry_count + options.interval_entry_count;
  return get_target_index() != 0 || (is_far_behind && context_.get_time() < startup_deadline_);
}

LogIndex SnapshotFetcher::get_target_index() const {
  return transfer_ && transfer_->certified ? transfer_->certified->snapshot->id.last_id.index : 0;
}

bool SnapshotFetcher::is_current(const Cause& cause, uint64_t transfer_id) const {
  return transfer_ && transfer_->cause.sender == cause.sender && transfer_->id == transfer_id;
}

bool SnapshotFetcher::lacks_entry(EntryId id) const {
  return id.index > context_.consensus.get_commit_id().index &&
         !context_.consensus.get_terms().holds_entry(id);
}

bool SnapshotFetcher::should_fetch(LogIndex snapshot_index) const {
  const Consensus& consensus = context_.consensus;
  const LogIndex last_index = consensus.get_last_id().index;
  if (snapshot_index > last_index &&
      snapshot_index - last_index >= context_.options.snapshots.catch_up_entry_count) {
    return true;
  }
  return snapshot_index > consensus.get_commit_id().index &&
         context_.get_time() - last_commit_time_ >
             context_.options.election_timeout * replication_stall_timeout;
}

// Prefers a source that has not failed, then one in the same site, then one that does not lead.
ReplicaId SnapshotFetcher::select_source() const {
  const auto configuration = context_.get_configuration();
  const ReplicaRecord* self = configuration->find_replica(context_.get_self());
  const Duration oldest_time =
      context_.get_time() - context_.options.election_timeout * announcement_lifetime;
  std::vector<std::tuple<uint64_t, bool, bool, ReplicaId>> ranks;
  for (const auto& [replica, source] : sources_) {
    if (source.announcement_time < oldest_time || !should_fetch(source.index)) continue;
    const ReplicaRecord* record = configuration->find_replica(replica);
    const bool is_remote = self == nullptr || record == nullptr || record->site != self->site;
    ranks.emplace_back(source.failure_count, is_remote, replica == context_.leader_monitor->get_leader(),
                       replica);
  }
  return ranks.empty() ? no_replica : std::get<3>(std::ranges::min(ranks));
}

void SnapshotFetcher::handle_message(const Cause& cause, const SnapshotAnnouncement& message) {
  // Every peer announces once per election timeout, so waiting that long reveals the nearest source.
  if (sources_.empty()) next_transfer_time_ = context_.get_time() + context_.options.election_timeout;
  Source& source = sources_[cause.sender];
  source.index = message.index;
  source.announcement_time = context_.get_time();
}

void SnapshotFetcher::start_transfer(ReplicaId source) {
  const uint64_t id = context_.environment.draw_random_number();
  transfer_ = Transfer{.cause = {.sender = source},
                       .id = id,
                       .assembler = PieceAssembler(id, context_.options.snapshots.chunk_bytes),
                       .last_progress_time = context_.get_time()};
  context_.send_message(source, SnapshotRequest{id});
}

void SnapshotFetcher::fail_transfer(std::string_view reason) {
  const ReplicaId source = transfer_->cause.sender;
  spdlog::warn("the snapshot transfer from {} failed: {}", format_replica_name(source), reason);
  context_.environment.increment_counter("snapshot_transfer_failed");
  ++sources_[source].failure_count;
  next_transfer_time_ = context_.get_time() + context_.options.election_timeout;
  transfer_.reset();
}

void SnapshotFetcher::handle_message(const Cause& cause, const SnapshotOffer& message) {
  if (!is_current(cause, message.transfer_id) || transfer_->proof) return;
  const SnapshotId snapshot = message.proof.parse_attestation().snapshot;
  if (snapshot.manifest.size == 0 || snapshot.manifest.size > max_manifest_bytes) {
    throw_error(ErrorCode::invalid_argument, "the offered manifest has {} bytes", snapshot.manifest.size);
  }
  if (!lacks_entry(snapshot.last_id)) return fail_transfer("the log already holds the offered snapshot");
  transfer_->cause = cause;
  transfer_->proof = message.proof;
  transfer_->assembler.add_piece(snapshot.manifest);
  continue_transfer();
}

void SnapshotFetcher::handle_message(const Cause& cause, const SnapshotChunk& message) {
  if (!is_current(cause, message.transfer_id)) return;
  if (message.tail.empty()) return fail_transfer("the source cannot read the snapshot");
  if (!transfer_->assembler.accept_chunk(message)) return;
  transfer_->retry_count = 0;
  for (AssembledPiece& piece : transfer_->assembler.take_complete_pieces()) {
    if (!transfer_->certified) return store_manifest(std::move(piece));
    context_.environment.increment_counter("snapshot_piece_fetched");
    submit_transfer_job([piece = std::move(piece)](SnapshotStore& store) {
      store.get_pieces().write_piece(piece.id, piece.verify_content());
      return Completion();
    });
  }
  continue_transfer();
}

void SnapshotFetcher::submit_transfer_job(TransferJob job) {
  ++transfer_->running_job_count;
  SnapshotStore& store = context_.snapshot_keeper->get_store();
  context_.submit_job(Lane::snapshot,
                      [this, &store, id = transfer_->id, job = std::move(job)]() -> Completion {
                        return [this, id, result = capture_error([&] { return job(store); })] {
                          const auto* error = std::get_if<Error>(&result);
                          if (error != nullptr && error->get_code() == ErrorCode::io_failure) throw *error;
                          if (!transfer_ || transfer_->id != id) return;
                          if (error != nullptr) return fail_transfer(error->what());
                          --transfer_->running_job_count;
                          if (const auto& completion = std::get<Completion>(result)) completion();
                          if (transfer_) continue_transfer();
                        };
                      });
}

void SnapshotFetcher::store_manifest(AssembledPiece piece) {
  submit_transfer_job(
      [this, piece = std::move(piece), proof = *transfer_->proof](SnapshotStore& store) -> Completion {
        const CertifiedSnapshot certified =
            store.add_manifest(context_.options.genesis, proof, piece.verify_content());
        return [this, certified, missing_pieces = store.list_missing_pieces(*certified.snapshot)] {
          spdlog::info("fetching {} pieces of the snapshot at index {} from {}", missing_pieces.size(),
                       certified.snapshot->id.last_id.index, format_replica_name(transfer_->cause.sender));
          transfer_->certified = certified;
          partial_snapshot_ = certified.snapshot;
          for (const PieceId& id : missing_pieces) transfer_->assembler.add_piece(id);
        };
      });
}

void SnapshotFetcher::continue_transfer() {
  Transfer& transfer = *transfer_;
  transfer.last_progress_time = context_.get_time();
  if (transfer.running_job_count >= max_running_job_count) return;
  while (const auto request = transfer.assembler.take_next_request()) {
    context_.send_message(transfer.cause.sender, *request);
  }
  if (transfer.certified && transfer.assembler.is_finished() && transfer.running_job_count == 0)
    load_snapshot();
}

void SnapshotFetcher::load_snapshot() {
  submit_transfer_job([this, certified = *transfer_->certified,
                       hash_seed =
                           context_.environment.draw_random_number()](SnapshotStore& store) -> Completion {
    const auto loaded = std::make_shared<LoadedSnapshot>(store.load_snapshot(certified.snapshot, hash_seed));
    store.save_certified(certified);
    return [this, certified, loaded] {
      const Cause cause = std::exchange(transfer_, std::nullopt)->cause;
      partial_snapshot_ = nullptr;
      startup_deadline_ = {};
      last_commit_time_ = context_.get_time();
      if (lacks_entry(certified.snapshot->id.last_id)) {
        context_.snapshot_keeper->install_snapshot(certified, std::move(*loaded), cause);
      }
    };
  });
}

void SnapshotFetcher::retry_requests() {
  Transfer& transfer = *transfer_;
  const std::vector<ChunkRequest>& requests = transfer.assembler.get_outstanding_requests();
  if (transfer.proof && requests.empty()) return;  // It waits for the local disk.
  if (++transfer.retry_count > max_retry_count) return fail_transfer("the source does not answer");
  transfer.last_progress_time = context_.get_time();
  if (!transfer.proof) context_.send_message(transfer.cause.sender, SnapshotRequest{transfer.id});
  for (const ChunkRequest& request : requests) context_.send_message(transfer.cause.sender, request);
}

void SnapshotFetcher::handle_tick() {
  const Duration now = context_.get_time();
  startup_deadline_ = std::min(startup_deadline_, now + context_.options.election_timeout * startup_duration);
  const LogIndex commit_index = context_.consensus.get_commit_id().index;
  const bool is_up_to_date =
      std::ranges::none_of(sources_, [&](const auto& entry) { return entry.second.index > commit_index; });
  if (std::exchange(observed_commit_index_, commit_index) != commit_index || is_up_to_date)
    last_commit_time_ = now;
  if (partial_snapshot_ && partial_snapshot_->id.last_id.index <= commit_index) partial_snapshot_ = nullptr;

  if (transfer_) {
    if (now - transfer_->last_progress_time > context_.options.election_timeout * request_timeout)
      retry_requests();
  } else if (!is_up_to_date && now >= next_transfer_time_) {
    if (const ReplicaId source = select_source(); source != no_replica) start_transfer(source);
  }
}

}  // namespace lemark
