#include "protocol/read_barrier.h"

#include <algorithm>

namespace lemark {
namespace {

constexpr size_t max_waiting_read_count = 100'000;
// In election timeouts. After this long without a barrier, a peer that was silent may have returned.
constexpr int silence_expiry_duration = 4;

}  // namespace

void ReadBarrier::wait_for_barrier(LogIndex min_commit_index, ReadAction action) {
  if (waiting_reads_.size() >= max_waiting_read_count) {
    return action(Error(ErrorCode::overloaded, fmt::format("{} reads are waiting", waiting_reads_.size())));
  }
  waiting_reads_.push_back(
      {min_commit_index, runtime_.get_time() + runtime_.options.read_timeout, std::move(action)});
}

void ReadBarrier::handle_message(const Cause& cause, const BarrierRequest& message) {
  if (!consensus_.can_answer()) return;
  messenger_.send_message(cause.sender, BarrierReply{message.nonce, consensus_.answer_barrier(
                                                                        cause.sender, message.nonce, cause)});
}

void ReadBarrier::handle_message(const Cause& cause, const BarrierReply& message) {
  silence_start_times_.at(cause.sender).reset();
  if (!active_reads_.empty() && message.nonce == nonce_) {
    replies_.try_emplace(cause.sender, Reply{message.highest_signed, cause});
  }
}

// Fails the reads that expire by `deadline`.
void ReadBarrier::fail_reads(Duration deadline, const std::string& reason) {
  for (std::vector<Read>* reads : {&active_reads_, &waiting_reads_}) {
    const auto end = std::ranges::find_if(*reads, [&](const Read& read) { return read.deadline > deadline; });
    const std::vector<Read> failed_reads(std::make_move_iterator(reads->begin()),
                                         std::make_move_iterator(end));
    reads->erase(reads->begin(), end);
    const LogIndex commit_index = consensus_.get_commit_id().index;
    for (const Read& read : failed_reads) {
      read.action(Error(ErrorCode::unavailable,
                        read.min_commit_index <= commit_index
                            ? reason
                            : fmt::format("{}; its commit index {} is below min_commit_index {}", reason,
                                          commit_index, read.min_commit_index)));
    }
  }
}

void ReadBarrier::handle_tick() {
  fail_reads(runtime_.get_time(),
             "no majority confirmed that this replica is up to date before the read timeout");
  if (!active_reads_.empty() && runtime_.get_time() >= next_request_time_) send_requests();
}

void ReadBarrier::make_progress() {
  if (active_reads_.empty() && waiting_reads_.empty()) return;
  if (!consensus_.can_answer()) {
    return fail_reads(Duration::max(), format_replica_name(runtime_.get_self()) + " is recovering");
  }
  if (!active_reads_.empty() && consensus_.is_barrier_void()) {
    runtime_.environment.increment_counter("barrier_repeated_for_new_quorum");
    waiting_reads_.insert(waiting_reads_.begin(), std::make_move_iterator(active_reads_.begin()),
                          std::make_move_iterator(active_reads_.end()));
    active_reads_.clear();
  }
  if (!active_reads_.empty()) confirm_replies();
  if (active_reads_.empty()) start_barrier();
}

void ReadBarrier::start_barrier() {
  const LogIndex commit_index = consensus_.get_commit_id().index;
  // A read that has waited this long may name an index that a disaster recovery revoked. A barrier decides.
  const Duration overdue_deadline =
      runtime_.get_time() + runtime_.options.read_timeout - runtime_.options.election_timeout / 2;
  const auto is_ready = [&](const Read& read) {
    if (consensus_.get_resume_index() > 0 && read.deadline < overdue_deadline) return true;
    return read.min_commit_index <= commit_index;
  };
  if (std::ranges::none_of(waiting_reads_, is_ready)) return;
  for (Read& read : std::exchange(waiting_reads_, {})) {
    (is_ready(read) ? active_reads_ : waiting_reads_).push_back(std::move(read));
  }
  nonce_ = runtime_.environment.draw_random_number();
  const Duration previous_start_time = std::exchange(start_time_, runtime_.get_time());
  if (start_time_ - previous_start_time > runtime_.options.election_timeout * silence_expiry_duration)
    silence_start_times_ = {};
  confirmed_replicas_ = 0;
  consensus_.start_barrier(nonce_);
  replies_ = {{runtime_.get_self(), {consensus_.answer_barrier(runtime_.get_self(), nonce_, {}), {}}}};
  send_requests();
  confirm_replies();
}

void ReadBarrier::send_requests() {
  next_request_time_ = runtime_.get_time() + runtime_.options.heartbeat_interval;
  for (const ReplicaRecord& replica : configurations_.get_latest()->replicas) {
    if (replies_.contains(replica.id)) continue;
    messenger_.send_message(replica.id, BarrierRequest{nonce_});
    if (auto& start_time = silence_start_times_.at(replica.id); !start_time) start_time = runtime_.get_time();
  }
}

bool ReadBarrier::tolerates_false_reply() const {
  return std::ranges::all_of(replies_, [this](const auto& entry) {
    return entry.first == runtime_.get_self() ||
           consensus_.has_quorum(confirmed_replicas_ & ~to_replica_set(entry.first));
  });
}

// One voter that is ahead may be the bad one, so it delays a read only as long as a silent one. Of two, one
// is correct.
bool ReadBarrier::should_wait_for_further_voter() const {
  const Duration oldest_time = runtime_.get_time() - runtime_.options.election_timeout / 2;
  int advanced_voter_count = 0;
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (!consensus_.is_voter(peer) || contains_replica(confirmed_replicas_, peer)) continue;
    const bool has_replied = replies_.contains(peer);
    if (has_replied && ++advanced_voter_count > 1) return true;
    if ((has_replied ? start_time_ : silence_start_times_.at(peer).value_or(start_time_)) > oldest_time)
      return true;
  }
  return false;
}

void ReadBarrier::confirm_replies() {
  for (const auto& [responder, reply] : replies_) {
    if (!consensus_.can_confirm_barrier(responder, reply.highest_signed)) continue;
    consensus_.confirm_barrier(responder, reply.highest_signed, reply.cause);
    confirmed_replicas_ |= to_replica_set(responder);
  }
  const bool can_finish =
      consensus_.can_finish_barrier() && (tolerates_false_reply() || !should_wait_for_further_voter());
  if (!can_finish) return;
  consensus_.finish_barrier();
  for (const Read& read : std::exchange(active_reads_, {}))
    read.action(recovery_.find_revoked_index_error(read.min_commit_index));
}

}  // namespace lemark
