#include "client/status_polls.h"

#include "api/reference.h"

namespace lemark {
namespace {

constexpr Duration min_poll_check_period = std::chrono::milliseconds(5);
// So the checks of many polls take a few percent of the thread.
constexpr Duration check_period_per_poll = std::chrono::microseconds(2);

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

void StatusPolls::check_polls() {
  std::unique_lock lock(mutex_);
  std::vector<Poll> new_polls = std::exchange(new_polls_, {});
  lock.unlock();
  std::ranges::move(new_polls, std::back_inserter(recent_polls_));
  const TimePoint now = Clock::now();
  const Duration wait_duration = std::min(min_wait_duration, connections_.get_options().timeout / 4);
  for (; !recent_polls_.empty() && now - recent_polls_.front().start_time >= wait_duration;
       recent_polls_.pop_front()) {
    overdue_polls_.push_back(std::move(recent_polls_.front()));
  }
  for (std::deque<Poll>* polls : {&overdue_polls_, &recent_polls_}) {
    for (Poll& poll : *polls) {
      if (try_finish_poll(poll, now)) --poll_count_;
    }
    std::erase_if(*polls, [](const Poll& poll) { return !poll.request; });
  }
  start_reads();
  lock.lock();
  is_check_scheduled_ = !new_polls_.empty() || !recent_polls_.empty() || !overdue_polls_.empty();
  if (!is_check_scheduled_) return;
  const Duration period = min_poll_check_period + check_period_per_poll * static_cast<int64_t>(poll_count_);
  connections_.get_executor().schedule_task(connections_.is_closed() ? now : now + period,
                                            [this] { check_polls(); });
}

bool StatusPolls::try_finish_poll(Poll& poll, TimePoint now) {
  const auto finish_poll = [&](Result<TransferAnswer> result) noexcept {
    std::exchange(poll.request, nullptr)->callback(std::move(result));
    return true;
  };
  if (connections_.is_closed()) return finish_poll(Connections::create_closed_error());
  const Receipt* receipt = poll.transfer.find_receipt();
  if (receipt == nullptr) {
    if (now < poll.start_time + connections_.get_options().timeout) return false;
    static const Error error(ErrorCode::unavailable,
                             "timed out; the submission of the transfer has had no receipt");
    return finish_poll(error);
  }
  const auto& key = std::get<ReferenceKey>(poll.request->query.key);
  const Leaf leaf = receipt->get_leaf();
  const auto& transfer = std::get<TransferBody>(leaf.body);
  const TransferFields& fields = transfer.fields;
  ClientContext& context = connections_.get_context();
  if (fields.member != key.member || fields.reference != key.reference ||
      fields.created_at != key.created_at || transfer.result.outcome == Outcome::duplicate ||
      !context.is_receipt_valid(*receipt)) {
    start_read(std::exchange(poll, {}), /*is_limited=*/false);
    return true;
  }
  return finish_poll(
      TransferAnswer{.status = TransferStatus::committed,
                     .id = leaf.id,
                     .receipt = poll.request->query.include_receipt ? std::optional(*receipt) : std::nullopt,
                     .commit_index = context.get_commit_index()});
}

// The latest goes first, since the earliest may have no time left for a read.
void StatusPolls::start_reads() {
  const Duration max_age = connections_.get_options().timeout * 3 / 4;
  while (running_read_count_ < max_running_read_count && !overdue_polls_.empty() &&
         Clock::now() - overdue_polls_.back().start_time < max_age) {
    Poll poll = std::move(overdue_polls_.back());
    overdue_polls_.pop_back();
    --poll_count_;
    start_read(std::move(poll), /*is_limited=*/true);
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
