#include "replica/snapshot_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replica/certifier.h"
#include "replica/leader_monitor.h"
#include "replica/log_writer.h"
#include "replica/snapshot_keeper.h"

namespace lemark {
namespace {

// In election timeouts.
constexpr int announcement_lifetime = 3;
constexpr int replication_stall_timeout = 3;
constexpr int request_timeout = 2;
constexpr int startup_duration = 4;

constexpr int max_retry_count = 3;
// One connection between machines carries about 230 MB/s, so more senders would exceed a disk's rate.
constexpr size_t max_sender_count = 4;
// Bounds the downloaded pieces that wait for the disk.
constexpr size_t max_running_job_count = 6;

}  // namespace

bool SnapshotFetcher::should_pause_replication() const {
  const SnapshotOptions& options = context_.options.snapshots;
  const bool is_far_behind =
      context_.certifier->get_highest_certified_id().index >=
      context_.consensus.get_last_id().index + options.catch_up_entry_count + options.interval_entry_count;
  return get_target_index() != 0 || (is_far_behind && context_.get_time() < startup_deadline_);
}

LogIndex SnapshotFetcher::get_target_index() const {
  if (!transfer_ || !transfer_->certified || transfer_->is_repair) return 0;
  return transfer_->certified->snapshot->id.last_id.index;
}

bool SnapshotFetcher::is_current(const Cause& cause, uint64_t transfer_id) const {
  return transfer_ && transfer_->senders.contains(cause.sender) && transfer_->id == transfer_id;
}

bool SnapshotFetcher::lacks_entry(EntryId id) const {
  return id.index > context_.consensus.get_commit_id().index &&
         !context_.consensus.get_terms().holds_entry(id);
}

bool SnapshotFetcher::should_fetch(LogIndex snapshot_index) const {
  // The pieces would use up the reserve, without which the replica can neither run nor archive.
  if (!context_.log_writer->has_space_for_writes()) return false;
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
std::vector<ReplicaId> SnapshotFetcher::rank_sources() const {
  const auto configuration = context_.get_configuration();
  const ReplicaRecord* self = configuration->find_replica(context_.get_self());
  const Duration oldest_time =
      context_.get_time() - context_.options.election_timeout * announcement_lifetime;
  std::vector<std::tuple<uint64_t, bool, bool, ReplicaId>> ranks;
  for (const auto& [replica, source] : sources_) {
    if (source.announcement_time < oldest_time) continue;
    const ReplicaRecord* record = configuration->find_replica(replica);
    const bool is_remote = self == nullptr || record == nullptr || record->site != self->site;
    ranks.emplace_back(source.failure_count, is_remote, replica == context_.leader_monitor->get_leader(),
                       replica);
  }
  std::ranges::sort(ranks);
  std::vector<ReplicaId> replicas(ranks.size());
  std::ranges::transform(ranks, replicas.begin(), [](const auto& rank) { return std::get<3>(rank); });
  return replicas;
}

ReplicaId SnapshotFetcher::select_source() const {
  for (const ReplicaId replica : rank_sources()) {
    if (context_.snapshot_keeper->is_repairing() || should_fetch(sources_.at(replica).index)) return replica;
  }
  return no_replica;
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
                       .senders = {{source, {context_.get_time()}}}};
}

// Before the first snapshot is certified, no peer announces or offers one, but they hold the same pieces.
void SnapshotFetcher::start_repair_without_offer() {
  std::vector<std::pair<uint64_t, ReplicaId>> peers;
  for (const ReplicaRecord& replica : context_.get_configuration()->replicas) {
    if (replica.id != context_.get_self()) peers.emplace_back(sources_[replica.id].failure_count, replica.id);
  }
  if (peers.empty()) return;
  start_transfer(std::ranges::min(peers).second);
  transfer_->is_repair = true;
  request_damaged_pieces();
  continue_transfer();
}

void SnapshotFetcher::request_damaged_pieces() {
  const std::set<PieceId> pieces = context_.snapshot_keeper->get_store().get_pieces().get_damaged_pieces();
  request_pieces({pieces.begin(), pieces.end()});
}

void SnapshotFetcher::fail_transfer(ReplicaId source, std::string_view reason) {
  spdlog::warn("the snapshot transfer from {} failed: {}", format_replica_name(source), reason);
  context_.environment.increment_counter("snapshot_transfer_failed");
  ++sources_[source].failure_count;
  next_transfer_time_ = context_.get_time() + context_.options.election_timeout;
  transfer_.reset();
}

void SnapshotFetcher::handle_message(const Cause& cause, const SnapshotOffer& message) {
  if (!is_current(cause, message.transfer_id) || !transfer_->is_awaiting_offer()) return;
  const SnapshotId snapshot = message.proof.parse_attestation().snapshot;
  if (snapshot.manifest.size == 0 || snapshot.manifest.size > max_manifest_bytes) {
    throw_error(ErrorCode::invalid_argument, "the offered manifest has {} bytes", snapshot.manifest.size);
  }
  const SnapshotKeeper& keeper = *context_.snapshot_keeper;
  transfer_->is_repair = !lacks_entry(snapshot.last_id);
  if (transfer_->is_repair && !keeper.is_repairing()) {
    return fail_transfer(cause.sender, "the log already holds the offered snapshot");
  }
  transfer_->cause = cause;
  transfer_->proof = message.proof;
  if (snapshot.last_id.index <= keeper.get_built_index()) {
    request_damaged_pieces();
  } else {
    transfer_->assembler.add_piece(snapshot.manifest);
  }
  continue_transfer();
}

void SnapshotFetcher::handle_message(const Cause& cause, const SnapshotChunk& message) {
  if (!is_current(cause, message.transfer_id)) return;
  if (message.tail.empty()) {
    if (cause.sender == transfer_->cause.sender) {
      return fail_transfer(cause.sender, "the source cannot read the snapshot");
    }
    transfer_->assembler.reassign_piece(cause.sender, message.piece);
    return continue_transfer();
  }
  if (!transfer_->assembler.accept_chunk(cause.sender, message)) return;
  transfer_->senders[cause.sender] = {context_.get_time()};
  for (AssembledPiece& piece : transfer_->assembler.take_complete_pieces()) {
    if (!transfer_->has_piece_list) return store_manifest(std::move(piece));
    context_.environment.increment_counter("snapshot_piece_fetched");
    submit_transfer_job(Lane::history, cause.sender, [piece = std::move(piece)](SnapshotStore& store) {
      store.get_pieces().write_piece(piece.id, piece.verify_content());
      return Completion();
    });
  }
  continue_transfer();
}

void SnapshotFetcher::submit_transfer_job(Lane lane, ReplicaId source, TransferJob job) {
  ++transfer_->running_job_count;
  SnapshotStore& store = context_.snapshot_keeper->get_store();
  context_.submit_job(lane, [this, &store, source, id = transfer_->id, job = std::move(job)]() -> Completion {
    return [this, source, id, result = capture_error([&] { return job(store); })] {
      const auto* error = std::get_if<Error>(&result);
      if (error != nullptr && error->get_code() == ErrorCode::io_failure) throw *error;
      if (!transfer_ || transfer_->id != id) return;
      if (error != nullptr) return fail_transfer(source, error->what());
      --transfer_->running_job_count;
      if (const auto& completion = std::get<Completion>(result)) completion();
      if (transfer_) continue_transfer();
    };
  });
}

void SnapshotFetcher::store_manifest(AssembledPiece piece) {
  submit_transfer_job(
      Lane::snapshot, transfer_->cause.sender,
      [this, piece = std::move(piece), proof = *transfer_->proof](SnapshotStore& store) -> Completion {
        const CertifiedSnapshot certified =
            store.add_manifest(context_.options.genesis, proof, piece.verify_content());
        return [this, certified, missing_pieces = store.list_missing_pieces(*certified.snapshot)] {
          transfer_->certified = certified;
          partial_snapshot_ = certified.snapshot;
          request_pieces(missing_pieces);
          spdlog::info("fetching {} pieces of the snapshot at index {} from {} and {} more peers",
                       missing_pieces.size(), certified.snapshot->id.last_id.index,
                       format_replica_name(transfer_->cause.sender), transfer_->senders.size() - 1);
        };
      });
}

// The leader's uplink carries the live frames, so it sends pieces only if it is the source.
void SnapshotFetcher::request_pieces(const std::vector<PieceId>& pieces) {
  for (const PieceId& id : pieces) transfer_->assembler.add_piece(id);
  transfer_->has_piece_list = true;
  const uint64_t max_failure_count = sources_.at(transfer_->cause.sender).failure_count;
  for (const ReplicaId replica : rank_sources()) {
    if (replica != context_.leader_monitor->get_leader() &&
        sources_.at(replica).failure_count <= max_failure_count &&
        transfer_->senders.size() < max_sender_count) {
      transfer_->senders.try_emplace(replica);
    }
  }
}

void SnapshotFetcher::continue_transfer() {
  Transfer& transfer = *transfer_;
  if (transfer.running_job_count >= max_running_job_count) return;
  const auto send_requests = [&](ReplicaId replica) {
    if (transfer.assembler.get_outstanding_requests(replica).empty()) {
      transfer.senders.at(replica).last_progress_time = context_.get_time();
    }
    while (const auto request = transfer.assembler.take_next_request(replica)) {
      context_.send_message(replica, *request);
    }
  };
  send_requests(transfer.cause.sender);  // It is the nearest, and is sure to have every piece.
  for (const auto& [replica, sender] : transfer.senders) send_requests(replica);
  if (!transfer.has_piece_list || !transfer.assembler.is_finished() || transfer.running_job_count > 0) return;
  if (transfer.certified) return load_snapshot();
  finish_transfer();
}

void SnapshotFetcher::load_snapshot() {
  submit_transfer_job(
      Lane::snapshot, transfer_->cause.sender,
      [this, certified = *transfer_->certified, is_repair = transfer_->is_repair,
       hash_seed = context_.environment.draw_random_number()](SnapshotStore& store) -> Completion {
        const auto loaded =
            std::make_shared<LoadedSnapshot>(store.load_snapshot(certified.snapshot, hash_seed));
        if (!is_repair) store.save_certified(certified);
        return [this, certified, loaded, is_repair] {
          const Cause cause = transfer_->cause;
          finish_transfer();
          if (is_repair) {
            context_.snapshot_keeper->replace_builds(certified.snapshot, std::move(*loaded));
          } else if (lacks_entry(certified.snapshot->id.last_id)) {
            context_.snapshot_keeper->install_snapshot(certified, std::move(*loaded), cause);
          }
        };
      });
}

void SnapshotFetcher::finish_transfer() {
  if (transfer_->is_repair) next_transfer_time_ = context_.get_time() + context_.options.heartbeat_interval;
  transfer_.reset();
  partial_snapshot_ = nullptr;
  startup_deadline_ = {};
  last_commit_time_ = context_.get_time();
}

// The source gets several tries. Another sender that is silent leaves its pieces to the rest.
void SnapshotFetcher::retry_requests() {
  Transfer& transfer = *transfer_;
  const auto has_timed_out = [&](ReplicaId replica) {
    const Duration elapsed_time = context_.get_time() - transfer.senders.at(replica).last_progress_time;
    return elapsed_time > context_.options.election_timeout * request_timeout &&
           (transfer.is_awaiting_offer() || !transfer.assembler.get_outstanding_requests(replica).empty());
  };
  const ReplicaId source = transfer.cause.sender;
  if (has_timed_out(source)) {
    Sender& sender = transfer.senders.at(source);
    if (++sender.retry_count > max_retry_count) return fail_transfer(source, "the source does not answer");
    sender.last_progress_time = context_.get_time();
    if (transfer.is_awaiting_offer()) context_.send_message(source, SnapshotRequest{transfer.id});
    for (const ChunkRequest& request : transfer.assembler.get_outstanding_requests(source)) {
      context_.send_message(source, request);
    }
  }
  const auto silent =
      std::ranges::find_if(transfer.senders, [&](const auto& entry) { return has_timed_out(entry.first); });
  if (silent == transfer.senders.end()) return;
  transfer.assembler.reassign_pieces(silent->first);
  transfer.senders.erase(silent);
  continue_transfer();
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

  if (get_target_index() != 0 && !transfer_->assembler.is_finished() &&
      !context_.log_writer->has_space_for_writes()) {
    fail_transfer(transfer_->cause.sender, "this replica's disk is nearly full");
  } else if (transfer_) {
    retry_requests();
  } else if ((!is_up_to_date || context_.snapshot_keeper->is_repairing()) && now >= next_transfer_time_) {
    if (const ReplicaId source = select_source(); source != no_replica) {
      start_transfer(source);
      context_.send_message(source, SnapshotRequest{transfer_->id});
    } else if (context_.snapshot_keeper->is_repairing()) {
      start_repair_without_offer();
    }
  }
}

}  // namespace lemark
