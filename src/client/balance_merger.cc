#include "client/balance_merger.h"

namespace lemark {
namespace {

// With one, most reads of a busy account would first wait for an earlier read.
constexpr size_t max_running_read_count = 4;

}  // namespace

void BalanceMerger::read_balance(BalanceQuery query, Callback<BalanceAnswer> callback) {
  if (++call_count_ > max_read_count) {
    --call_count_;
    return callback(
        Error(ErrorCode::overloaded, fmt::format("the client has {} unanswered reads", max_read_count)));
  }
  const bool is_committed = query.min_commit_index <= connections_.get_context().get_commit_index();
  Key key{std::move(query.account), std::move(query.currency), is_committed ? 0 : query.min_commit_index};
  Call call{std::move(callback), Clock::now() + connections_.get_options().timeout, query.min_commit_index};
  connections_.get_executor().post_task([this, key = std::move(key), call = std::move(call)] {
    AccountReads& reads = reads_[key];
    reads.waiting_calls.push_back(call);
    if (reads.running_read_count < max_running_read_count) start_read(key);
  });
}

void BalanceMerger::start_read(const Key& key) {
  AccountReads& reads = reads_.at(key);
  if (reads.waiting_calls.empty()) {
    if (reads.running_read_count == 0) reads_.erase(key);
    return;
  }
  ++reads.running_read_count;
  const auto calls = std::make_shared<std::vector<Call>>(std::exchange(reads.waiting_calls, {}));
  const auto& [account, currency, min_commit_index] = key;
  // After an outage the oldest call is about to expire, and each read would have only its time left.
  const TimePoint deadline =
      std::clamp(Clock::now() + connections_.get_options().timeout / 2, calls->front().deadline,
                 std::max(calls->front().deadline, calls->back().deadline));
  reader_.read_balance(
      {account, currency, min_commit_index}, no_replica,
      [this, key, calls, deadline](const Result<BalanceAnswer>& result) {
        finish_read(key, std::move(*calls), deadline, result);
      },
      deadline);
}

void BalanceMerger::finish_read(const Key& key, std::vector<Call> calls, TimePoint read_deadline,
                                const Result<BalanceAnswer>& result) {
  const auto* error = std::get_if<Error>(&result);
  auto end = calls.end();
  if (error != nullptr && error->get_code() == ErrorCode::unavailable && !connections_.is_closed()) {
    const TimePoint deadline = read_deadline + max_read_backoff;
    end = std::ranges::find_if(calls, [deadline](const Call& call) { return call.deadline > deadline; });
  }
  auto& [waiting_calls, running_read_count] = reads_.at(key);
  --running_read_count;
  waiting_calls.insert(waiting_calls.begin(), std::move_iterator(end), std::move_iterator(calls.end()));
  calls.erase(end, calls.end());
  call_count_ -= calls.size();
  start_read(key);
  for (const Call& call : calls) {
    // A disaster recovery has revoked an index that the client had seen, so a replica must refuse it.
    if (error == nullptr && std::get<BalanceAnswer>(result).commit_index < call.min_commit_index) {
      reader_.read_balance({std::get<0>(key), std::get<1>(key), call.min_commit_index}, no_replica,
                           call.callback, call.deadline);
    } else {
      call.callback(result);
    }
  }
}

}  // namespace lemark
