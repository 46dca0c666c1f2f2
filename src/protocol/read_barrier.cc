#include "protocol/read_barrier.h"

#include <algorithm>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

constexpr size_t max_waiting_read_count = 100'000;
// Concurrent barriers start at least this far apart, and further if the oldest is overdue.
constexpr Duration min_start_interval = std::chrono::milliseconds(1);
constexpr int starts_per_barrier_age = 12;
// A barrier costs two messages per peer, so a token bucket limits their rate.
constexpr int max_start_burst_count = 8;
// With this many uncommitted entries, the writes need the processors and the network.
constexpr LogIndex busy_entry_count = 256;
constexpr Duration busy_start_interval = std::chrono::milliseconds(3);

}  // namespace

void ReadBarrier::wait_for_barrier(LogIndex min_commit_index, ReadAction action, Duration min_timeout) {
  const Duration deadline = runtime_.get_time() + std::max(runtime_.options.read_timeout, min_timeout);
  if (min_commit_index > consensus_.get_commit_id().index)
    return defer_read({min_commit_index, deadline, std::move(action)});
  size_t read_count = waiting_reads_.size();
  for (const Barrier& barrier : barriers_) read_count += barrier.reads.size();
  if (read_count >= max_waiting_read_count) {
    return action(Error(ErrorCode::overloaded, fmt::format("{} reads are waiting", read_count)));
  }
  std::vector<Read>& reads = waiting_reads_;
  reads.insert(std::ranges::upper_bound(reads, deadline, {}, &Read::deadline),
               {min_commit_index, deadline, std::move(action)});
}

// Any party can name an index that never commits, so the highest one makes room.
void ReadBarrier::defer_read(Read read) {
  deferred_indexes_.emplace(read.min_commit_index, ++deferred_read_count_);
  deferred_reads_.emplace(deferred_read_count_, std::move(read));
  if (deferred_reads_.size() <= max_waiting_read_count) return;
  take_deferred_read(deferred_indexes_.rbegin()->second)
      .action(Error(ErrorCode::overloaded,
                    fmt::format("{} reads wait for a lower min_commit_index", max_waiting_read_count)));
}

ReadBarrier::Read ReadBarrier::take_deferred_read(uint64_t number) {
  Read read = std::move(deferred_reads_.extract(number).mapped());
  deferred_indexes_.erase({read.min_commit_index, number});
  return read;
}

std::vector<ReadBarrier::Read> ReadBarrier::take_deferred_reads(Duration max_deadline) {
  std::vector<Read> reads;
  while (!deferred_reads_.empty() && deferred_reads_.begin()->second.deadline <= max_deadline)
    reads.push_back(take_deferred_read(deferred_reads_.begin()->first));
  return reads;
}

void ReadBarrier::release_deferred_reads() {
  // A read that has waited this long may name an index that a disaster recovery revoked. A barrier decides.
  std::vector<Read> reads;
  if (consensus_.get_resume_index() > 0) {
    reads = take_deferred_reads(runtime_.get_time() + runtime_.options.read_timeout -
                                runtime_.options.election_timeout / 2);
  }
  while (!deferred_indexes_.empty() && deferred_indexes_.begin()->first <= consensus_.get_commit_id().index)
    reads.push_back(take_deferred_read(deferred_indexes_.begin()->second));
  if (reads.empty()) return;
  std::ranges::move(reads, std::back_inserter(waiting_reads_));
  std::ranges::stable_sort(waiting_reads_, {}, &Read::deadline);
}

uint64_t ReadBarrier::count_proposed_entries() const {
  return consensus_.get_last_checkpoint().id.index - consensus_.get_commit_id().index;
}

void ReadBarrier::prepare_cosignature(LogIndex index) {
  cosignatures_.record_cosignature(runtime_.get_time(), index);
  if (waiting_reads_.empty() || !consensus_.can_answer()) return;
  restart_void_barriers();
  start_barrier();
}

void ReadBarrier::handle_message(const Cause& cause, const BarrierRequest& message) {
  if (!consensus_.can_answer()) return;
  messenger_.send_message(
      cause.sender,
      BarrierReply{message.nonce, consensus_.answer_barrier(cause.sender, message.nonce, cause)},
      get_max_send_delay());
}

void ReadBarrier::handle_message(const Cause& cause, const BarrierReply& message) {
  silence_start_times_.at(cause.sender).reset();
  const auto barrier = std::ranges::find(barriers_, message.nonce, &Barrier::nonce);
  if (barrier == barriers_.end()) return;
  barrier->replies.try_emplace(cause.sender, Reply{message.highest_signed, cause});
  barrier->needs_check = true;
}

// Fails the reads that expire by `deadline`.
void ReadBarrier::fail_reads(Duration deadline, const std::string& reason) {
  std::vector<Read> failed_reads = take_deferred_reads(deadline);
  const auto take_expired_reads = [&](std::vector<Read>& reads) {
    const auto end = std::ranges::find_if(reads, [&](const Read& read) { return read.deadline > deadline; });
    std::move(reads.begin(), end, std::back_inserter(failed_reads));
    reads.erase(reads.begin(), end);
  };
  for (Barrier& barrier : barriers_) take_expired_reads(barrier.reads);
  take_expired_reads(waiting_reads_);
  const LogIndex commit_index = consensus_.get_commit_id().index;
  for (const Read& read : failed_reads) {
    read.action(Error(ErrorCode::unavailable,
                      read.min_commit_index <= commit_index
                          ? reason
                          : fmt::format("{}; its commit index {} is below min_commit_index {}", reason,
                                        commit_index, read.min_commit_index)));
  }
}

void ReadBarrier::handle_tick() {
  // A retry would start a new barrier, and wait for a later checkpoint.
  const Duration sync_allowance =
      std::min(runtime_.status.storage.get_sync_allowance(),
               runtime_.options.election_timeout * timeouts::max_read_sync_allowance);
  fail_reads(runtime_.get_time() - sync_allowance,
             "no majority confirmed that this replica is up to date before the read timeout");
  checked_commit_id_.reset();
  if (!barriers_.empty() && runtime_.get_time() >= next_request_time_) send_requests(barriers_.back());
}

void ReadBarrier::make_progress() {
  if (barriers_.empty() && waiting_reads_.empty() && deferred_reads_.empty()) return;
  if (!consensus_.can_answer()) {
    fail_reads(Duration::max(), format_replica_name(runtime_.get_self()) + " is recovering");
    return barriers_.clear();
  }
  restart_void_barriers();
  while (!barriers_.empty() && barriers_.front().reads.empty()) take_oldest_barrier();
  if (!barriers_.empty() && !barriers_.back().is_suspended) confirm_replies(barriers_.back());
  const EntryId commit_id = consensus_.get_commit_id();
  const bool checks_all = std::exchange(checked_commit_id_, commit_id) != commit_id;
  for (size_t index = barriers_.size(); index-- > 0;) {
    if ((std::exchange(barriers_[index].needs_check, false) || checks_all) && can_finish(barriers_[index])) {
      finish_barrier(index);
      break;
    }
  }
  release_deferred_reads();
  // If the co-signature stays away, the next tick starts the barrier at the latest.
  if (!waiting_reads_.empty() && get_max_send_delay() == Duration::zero()) start_barrier();
}

void ReadBarrier::restart_void_barriers() {
  if (barriers_.empty() || !consensus_.is_barrier_void()) return;
  runtime_.environment.increment_counter("barrier_repeated_for_new_quorum");
  for (Barrier& barrier : std::exchange(barriers_, {}))
    std::ranges::move(barrier.reads, std::back_inserter(waiting_reads_));
  std::ranges::stable_sort(waiting_reads_, {}, &Read::deadline);
}

void ReadBarrier::start_barrier() {
  const Duration now = runtime_.get_time();
  Duration start_time = start_repayment_time_ - busy_start_interval * max_start_burst_count;
  if (!barriers_.empty()) {
    const Duration age = last_start_time_ - barriers_.front().start_time;
    const Duration interval = std::max(min_start_interval, age / starts_per_barrier_age);
    start_time =
        std::max(start_time, last_start_time_ + std::min(interval, runtime_.options.heartbeat_interval / 2));
  }
  if (now < start_time) return start_timer_.schedule_wakeup(runtime_, start_time);
  if (now - std::exchange(last_start_time_, now) >
      runtime_.options.election_timeout * timeouts::barrier_silence_lifetime)
    silence_start_times_ = {};
  start_repayment_time_ =
      std::max(start_repayment_time_, now) +
      runtime_.scale_interval(count_proposed_entries() >= busy_entry_count ? busy_start_interval
                                                                           : min_start_interval);
  suspend_newest_barrier();
  Barrier& barrier = barriers_.emplace_back(Barrier{++last_nonce_, now, std::exchange(waiting_reads_, {})});
  consensus_.start_barrier(barrier.nonce);
  barrier.replies[runtime_.get_self()] = {consensus_.answer_barrier(runtime_.get_self(), barrier.nonce, {})};
  send_requests(barrier);
}

void ReadBarrier::send_requests(const Barrier& barrier) {
  next_request_time_ = runtime_.get_time() + runtime_.options.heartbeat_interval;
  const Duration max_delay = get_max_send_delay();
  for (const ReplicaRecord& replica : configurations_.get_latest()->replicas) {
    if (barrier.replies.contains(replica.id)) continue;
    messenger_.send_message(replica.id, BarrierRequest{barrier.nonce}, max_delay);
    if (auto& start_time = silence_start_times_.at(replica.id); !start_time) start_time = runtime_.get_time();
  }
}

void ReadBarrier::confirm_replies(Barrier& barrier) {
  for (const auto& [responder, reply] : barrier.replies) {
    if (contains_replica(barrier.confirmed_replicas, responder) ||
        !consensus_.can_confirm_barrier(reply.highest_signed)) {
      continue;
    }
    consensus_.confirm_barrier(responder, reply.highest_signed, reply.cause);
    barrier.confirmed_replicas |= to_replica_set(responder);
  }
}

bool ReadBarrier::can_finish(const Barrier& barrier) const {
  ReplicaSet confirmed_replicas = 0;
  for (const auto& [responder, reply] : barrier.replies) {
    if (consensus_.can_confirm_barrier(reply.highest_signed)) confirmed_replicas |= to_replica_set(responder);
  }
  const bool has_quorum = consensus_.can_finish_barrier(confirmed_replicas);
  return has_quorum && (tolerates_false_reply(barrier, confirmed_replicas) ||
                        !should_wait_for_further_voter(barrier, confirmed_replicas));
}

bool ReadBarrier::tolerates_false_reply(const Barrier& barrier, ReplicaSet confirmed_replicas) const {
  return std::ranges::all_of(barrier.replies, [&](const auto& entry) {
    return entry.first == runtime_.get_self() ||
           consensus_.has_quorum(confirmed_replicas & ~to_replica_set(entry.first));
  });
}

// One voter that is ahead may be the bad one, so it delays a read only as long as a silent one. Of two, one
// is correct.
bool ReadBarrier::should_wait_for_further_voter(const Barrier& barrier, ReplicaSet confirmed_replicas) const {
  const Duration oldest_time =
      runtime_.get_time() - std::min(runtime_.options.election_timeout, runtime_.options.read_timeout) / 2;
  int advanced_voter_count = 0;
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (!consensus_.is_voter(peer) || contains_replica(confirmed_replicas, peer)) continue;
    const bool has_replied = barrier.replies.contains(peer);
    if (has_replied && ++advanced_voter_count > 1) return true;
    if (barrier.start_time > oldest_time && (has_replied || !is_silent_since(peer, oldest_time))) return true;
  }
  return false;
}

bool ReadBarrier::is_silent_since(ReplicaId peer, Duration time) const {
  return silence_start_times_.at(peer).value_or(Duration::max()) <= time ||
         runtime_.status.links.silence_start_times.at(peer).value_or(Duration::max()) <= time;
}

void ReadBarrier::suspend_newest_barrier() {
  if (barriers_.empty() || std::exchange(barriers_.back().is_suspended, true)) return;
  barriers_.back().confirmed_replicas = 0;
  consensus_.suspend_barrier();
}

ReadBarrier::Barrier ReadBarrier::take_oldest_barrier() {
  Barrier barrier = std::move(barriers_.front());
  barriers_.pop_front();
  suspend_newest_barrier();
  if (barrier.is_suspended) consensus_.resume_barrier(barrier.nonce);
  return barrier;
}

void ReadBarrier::finish_barrier(size_t index) {
  std::vector<Barrier> served_barriers;
  while (served_barriers.size() <= index) served_barriers.push_back(take_oldest_barrier());
  confirm_replies(served_barriers.back());
  consensus_.finish_barrier();
  for (const Barrier& barrier : served_barriers) {
    for (const Read& read : barrier.reads)
      read.action(recovery_.find_revoked_index_error(read.min_commit_index));
  }
}

}  // namespace lemark
