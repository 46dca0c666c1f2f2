#include "replica/read_barrier.h"

#include <algorithm>

namespace lemark {
namespace {

constexpr size_t max_waiting_read_count = 100'000;

}  // namespace

void ReadBarrier::wait_for_barrier(LogIndex min_commit_index, ReadAction action) {
  if (waiting_reads_.size() >= max_waiting_read_count) {
    return action(Error(ErrorCode::overloaded, fmt::format("{} reads are waiting", waiting_reads_.size())));
  }
  waiting_reads_.push_back(
      {min_commit_index, context_.get_time() + context_.options.read_timeout, std::move(action)});
}

void ReadBarrier::handle_message(const Cause& cause, const BarrierRequest& message) {
  Consensus& consensus = context_.consensus;
  if (!consensus.can_answer()) return;
  context_.send_message(cause.sender, BarrierReply{message.nonce, consensus.answer_barrier(
                                                                      cause.sender, message.nonce, cause)});
}

void ReadBarrier::handle_message(const Cause& cause, const BarrierReply& message) {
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
    for (const Read& read : failed_reads) read.action(Error(ErrorCode::unavailable, reason));
  }
}

void ReadBarrier::handle_tick() {
  fail_reads(context_.get_time(),
             "no majority confirmed that this replica is up to date before the read timeout");
  if (!active_reads_.empty() && context_.get_time() >= next_request_time_) send_requests();
}

void ReadBarrier::make_progress() {
  if (active_reads_.empty() && waiting_reads_.empty()) return;
  if (!context_.consensus.can_answer()) {
    return fail_reads(Duration::max(), format_replica_name(context_.get_self()) + " is recovering");
  }
  if (!active_reads_.empty() && context_.consensus.is_barrier_void()) {
    context_.environment.increment_counter("barrier_repeated_for_new_quorum");
    waiting_reads_.insert(waiting_reads_.begin(), std::make_move_iterator(active_reads_.begin()),
                          std::make_move_iterator(active_reads_.end()));
    active_reads_.clear();
  }
  if (!active_reads_.empty()) confirm_replies();
  if (active_reads_.empty()) start_barrier();
}

void ReadBarrier::start_barrier() {
  Consensus& consensus = context_.consensus;
  const LogIndex commit_index = consensus.get_commit_id().index;
  const auto is_ready = [&](const Read& read) { return read.min_commit_index <= commit_index; };
  if (std::ranges::none_of(waiting_reads_, is_ready)) return;
  for (Read& read : std::exchange(waiting_reads_, {})) {
    (is_ready(read) ? active_reads_ : waiting_reads_).push_back(std::move(read));
  }
  nonce_ = context_.environment.draw_random_number();
  consensus.start_barrier(nonce_);
  replies_ = {{context_.get_self(), {consensus.answer_barrier(context_.get_self(), nonce_, {}), {}}}};
  send_requests();
  confirm_replies();
}

void ReadBarrier::send_requests() {
  next_request_time_ = context_.get_time() + context_.options.heartbeat_interval;
  for (const ReplicaRecord& replica : context_.get_configuration()->replicas) {
    if (!replies_.contains(replica.id)) context_.send_message(replica.id, BarrierRequest{nonce_});
  }
}

// Any majority suffices, so a peer that claims an absurd checkpoint delays nothing.
void ReadBarrier::confirm_replies() {
  Consensus& consensus = context_.consensus;
  for (const auto& [responder, reply] : replies_) {
    if (!consensus.can_confirm_barrier(responder, reply.highest_signed)) continue;
    consensus.confirm_barrier(responder, reply.highest_signed, reply.cause);
    if (!consensus.can_finish_barrier()) continue;
    consensus.finish_barrier();
    for (const Read& read : std::exchange(active_reads_, {})) read.action(std::nullopt);
    return;
  }
}

}  // namespace lemark
