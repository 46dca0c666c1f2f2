#include "client/status_polls.h"

#include "api/reference.h"

namespace lemark {
namespace {

constexpr Duration poll_check_period = std::chrono::milliseconds(5);

}  // namespace

OpenTransfers::Handle StatusPolls::find_transfer(const StatusQuery& query) {
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  if (key == nullptr || !key->created_at || key->created_day || query.first_use ||
      key->member != connections_.get_name() || !connections_.get_options().shares_requests) {
    return {};
  }
  ClientContext& context = connections_.get_context();
  if (query.min_commit_index > 0 && query.min_commit_index > context.get_commit_index()) return {};
  OpenTransfers& transfers = context.get_open_transfers();
  if (!transfers.is_enabled()) transfers.enable_sharing();
  return transfers.find_transfer(OpenTransfers::compute_key(
      key->member, connections_.get_key().get_public_key(), key->reference, *key->created_at));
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
  auto request = std::make_unique<Request>(Request{std::move(query), std::move(callback)});
  const std::lock_guard lock(mutex_);
  new_polls_.push_back({std::move(request), std::move(transfer), Clock::now()});
  if (!std::exchange(is_check_scheduled_, true))
    connections_.get_executor().post_task([this] { check_polls(); });
}

void StatusPolls::check_polls() noexcept {
  std::unique_lock lock(mutex_);
  std::vector<Poll> new_polls = std::exchange(new_polls_, {});
  lock.unlock();
  for (Poll& poll : new_polls) {
    poll.transfer.subscribe_to_receipt(receipt_events_, first_poll_id_ + polls_.size());
    polls_.push_back(std::move(poll));
  }
  std::unique_lock events_lock(receipt_events_->mutex);
  const std::vector<uint64_t> answered_ids = std::exchange(receipt_events_->call_ids, {});
  events_lock.unlock();
  for (const uint64_t poll_id : answered_ids) {
    if (Poll* poll = find_poll(poll_id)) answer_poll(std::exchange(*poll, {}));
  }
  const TimePoint now = Clock::now();
  const Duration timeout = connections_.get_options().timeout;
  for (; !polls_.empty() &&
         (!polls_.front().request || connections_.is_closed() || now >= polls_.front().start_time + timeout);
       polls_.pop_front(), ++first_poll_id_) {
    if (!polls_.front().request) continue;
    static const Error error(ErrorCode::unavailable,
                             "timed out; the submission of the transfer has had no receipt");
    --poll_count_;
    polls_.front().request->callback(connections_.is_closed() ? Connections::create_closed_error() : error);
  }
  while (!overdue_ids_.empty() && overdue_ids_.front() < first_poll_id_) overdue_ids_.pop_front();
  for (first_recent_id_ = std::max(first_recent_id_, first_poll_id_);
       first_recent_id_ < first_poll_id_ + polls_.size(); ++first_recent_id_) {
    const Poll* poll = find_poll(first_recent_id_);
    if (poll == nullptr) continue;
    if (now - poll->start_time < std::min(min_wait_duration, timeout / 4)) break;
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
  return poll.request ? &poll : nullptr;
}

void StatusPolls::answer_poll(Poll poll) {
  --poll_count_;
  const Receipt* receipt = poll.transfer.find_receipt();
  const auto& key = std::get<ReferenceKey>(poll.request->query.key);
  const Leaf leaf = receipt->get_leaf();
  const auto& transfer = std::get<TransferBody>(leaf.body);
  const TransferFields& fields = transfer.fields;
  ClientContext& context = connections_.get_context();
  if (fields.member != key.member || fields.reference != key.reference ||
      fields.created_at != key.created_at || transfer.result.outcome == Outcome::duplicate ||
      !context.is_receipt_valid(*receipt)) {
    return start_read(std::move(poll), /*is_limited=*/false);
  }
  poll.request->callback(
      TransferAnswer{.status = TransferStatus::committed,
                     .id = leaf.id,
                     .receipt = poll.request->query.include_receipt ? std::optional(*receipt) : std::nullopt,
                     .commit_index = context.get_commit_index()});
}

// The latest goes first, since the earliest may have no time left for a read.
void StatusPolls::start_reads() {
  const Duration max_age = connections_.get_options().timeout * 3 / 4;
  for (; running_read_count_ < max_running_read_count && !overdue_ids_.empty(); overdue_ids_.pop_back()) {
    Poll* poll = find_poll(overdue_ids_.back());
    if (poll == nullptr) continue;
    if (Clock::now() - poll->start_time >= max_age) return;
    --poll_count_;
    start_read(std::exchange(*poll, {}), /*is_limited=*/true);
  }
}

void StatusPolls::start_read(Poll poll, bool is_limited) {
  if (is_limited) {
    ++running_read_count_;
    poll.request->callback = [this,
                              callback = std::move(poll.request->callback)](Result<TransferAnswer> result) {
      connections_.get_executor().post_task([this] {
        --running_read_count_;
        start_reads();
      });
      callback(std::move(result));
    };
  }
  reader_.read_status(std::move(poll.request->query),
                      {.deadline = poll.start_time + connections_.get_options().timeout},
                      std::move(poll.request->callback));
}

}  // namespace lemark
