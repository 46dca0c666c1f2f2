#include "client/status_polls.h"

#include "api/reference.h"
#include "client/receipt_validity_cache.h"

namespace lemark {
namespace {

constexpr Duration poll_check_period = std::chrono::milliseconds(5);

}  // namespace

OpenTransfers::Handle StatusPolls::find_transfer(const StatusQuery& query) {
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  if (key == nullptr || (!key->created_at && !is_uuid(key->reference)) || key->created_day ||
      query.first_use || key->member != connections_.get_name() ||
      !connections_.get_options().shares_requests) {
    return {};
  }
  ClientContext& context = connections_.get_context();
  if (query.min_commit_index > 0 && query.min_commit_index > context.get_commit_index()) return {};
  OpenTransfers& transfers = context.get_open_transfers();
  if (!transfers.is_enabled()) transfers.enable_sharing();
  return transfers.find_transfer(
      OpenTransfers::compute_key(key->member, connections_.get_key().get_public_key(), key->reference),
      key->created_at);
}

void StatusPolls::read_status(StatusQuery query, Callback<TransferAnswer> callback) {
  OpenTransfers::Handle transfer = find_transfer(query);
  if (!transfer) return reader_.read_status(std::move(query), {}, std::move(callback));
  if (++poll_count_ > max_read_count) {
    --poll_count_;
    static const Error error(ErrorCode::overloaded,
                             fmt::format("the client has {} unanswered reads", max_read_count));
    return callback(error);
  }
  const auto& key = std::get<ReferenceKey>(query.key);
  std::unique_lock lock(mutex_);
  if (!transfer.try_subscribe(key, receipt_events_, next_poll_id_)) {
    lock.unlock();
    --poll_count_;
    return reader_.read_status(std::move(query), {}, std::move(callback));
  }
  ++next_poll_id_;
  new_polls_.push_back({std::move(callback), std::move(transfer), Clock::now(), query.min_commit_index,
                        key.created_at.has_value(), query.include_receipt});
  if (!std::exchange(is_check_scheduled_, true))
    connections_.get_executor().post_task([this] { check_polls(); });
}

void StatusPolls::check_polls() noexcept {
  // In this order, each event has its poll.
  std::unique_lock events_lock(receipt_events_->mutex);
  const std::vector<uint64_t> answered_ids = std::exchange(receipt_events_->call_ids, {});
  events_lock.unlock();
  std::unique_lock lock(mutex_);
  std::vector<Poll> new_polls = std::exchange(new_polls_, {});
  lock.unlock();
  std::ranges::move(new_polls, std::back_inserter(polls_));
  if (!answered_ids.empty()) answer_polls(answered_ids);
  const TimePoint now = Clock::now();
  fail_overdue_polls(now);
  while (!overdue_ids_.empty() && overdue_ids_.front() < first_poll_id_) overdue_ids_.pop_front();
  for (first_recent_id_ = std::max(first_recent_id_, first_poll_id_);
       first_recent_id_ < first_poll_id_ + polls_.size(); ++first_recent_id_) {
    const Poll* poll = find_poll(first_recent_id_);
    if (poll == nullptr) continue;
    if (now - poll->start_time < std::min(min_wait_duration, connections_.get_options().timeout / 4)) break;
    overdue_ids_.push_back(first_recent_id_);
  }
  start_reads();
  lock.lock();
  is_check_scheduled_ = !new_polls_.empty() || !polls_.empty();
  if (!is_check_scheduled_) return;
  connections_.get_executor().schedule_task(connections_.is_closed() ? now : now + poll_check_period,
                                            [this] { check_polls(); });
}

StatusPolls::Poll* StatusPolls::find_poll(uint64_t poll_id) {
  if (poll_id < first_poll_id_) return nullptr;
  Poll& poll = polls_[poll_id - first_poll_id_];
  return poll.callback ? &poll : nullptr;
}

void StatusPolls::answer_polls(const std::vector<uint64_t>& poll_ids) {
  ClientContext& context = connections_.get_context();
  const LogIndex commit_index = context.get_commit_index();
  ReceiptValidityCache validity(context);
  constexpr size_t distance = OpenTransfers::prefetch_distance;
  const auto find_later_poll = [&](size_t index) {
    return index < poll_ids.size() && poll_ids[index] >= first_poll_id_
               ? &polls_[poll_ids[index] - first_poll_id_]
               : nullptr;
  };
  for (size_t index = 0; index < poll_ids.size(); ++index) {
    if (const Poll* later = find_later_poll(index + distance)) {
      __builtin_prefetch(&later->callback);
      __builtin_prefetch(&later->include_receipt);
    }
    if (const Poll* later = find_later_poll(index + distance / 2)) later->transfer.prefetch_entry();
    Poll* stored_poll = find_poll(poll_ids[index]);
    if (stored_poll == nullptr) continue;
    Poll poll = std::exchange(*stored_poll, {});
    --poll_count_;
    const Receipt* receipt = poll.transfer.find_receipt();
    // Before format version 4, a UUID can have had several uses, of which a replay need not be the latest.
    if (receipt == nullptr || !poll.transfer.is_receipt_of_key() ||
        !(poll.has_created_at || poll.transfer.is_receipt_new()) || !validity.is_receipt_valid(*receipt)) {
      start_read(std::move(poll), /*is_limited=*/false);
      continue;
    }
    poll.callback(TransferAnswer{.status = TransferStatus::committed,
                                 .id = poll.transfer.get_receipt_id(),
                                 .receipt = poll.include_receipt ? std::optional(*receipt) : std::nullopt,
                                 .commit_index = commit_index});
  }
}

void StatusPolls::fail_overdue_polls(TimePoint now) {
  static const Error error(ErrorCode::unavailable,
                           "timed out; the submission of the transfer has had no receipt");
  for (; !polls_.empty(); polls_.pop_front(), ++first_poll_id_) {
    const Poll& poll = polls_.front();
    if (!poll.callback) continue;
    if (!connections_.is_closed() && now < poll.start_time + connections_.get_options().timeout) return;
    --poll_count_;
    poll.callback(connections_.is_closed() ? Connections::create_closed_error() : error);
  }
}

// The latest goes first, since the earliest may have no time left for a read.
void StatusPolls::start_reads() {
  const Duration max_age = connections_.get_options().timeout * 3 / 4;
  for (; running_read_count_ < max_running_read_count && !overdue_ids_.empty(); overdue_ids_.pop_back()) {
    Poll* poll = find_poll(overdue_ids_.back());
    if (poll == nullptr) continue;
    const TimePoint now = Clock::now();
    if (now - poll->start_time >= max_age ||
        !connections_.get_context().get_open_transfers().try_reserve_poll(now))
      return;
    --poll_count_;
    start_read(std::exchange(*poll, {}), /*is_limited=*/true);
  }
}

void StatusPolls::start_read(Poll poll, bool is_limited) {
  if (is_limited) {
    ++running_read_count_;
    poll.callback = [this, callback = std::move(poll.callback)](Result<TransferAnswer> result) {
      connections_.get_executor().post_task([this] {
        --running_read_count_;
        start_reads();
      });
      callback(std::move(result));
    };
  }
  ReferenceKey key = poll.transfer.get_reference_key();
  if (!poll.has_created_at) key.created_at.reset();
  reader_.read_status({.key = std::move(key),
                       .include_receipt = poll.include_receipt,
                       .min_commit_index = poll.min_commit_index},
                      {.deadline = poll.start_time + connections_.get_options().timeout},
                      std::move(poll.callback));
}

}  // namespace lemark
