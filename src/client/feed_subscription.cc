#include "client/feed_subscription.h"

#include "client/replica_tracker.h"

namespace lemark {
namespace {

constexpr Duration feed_check_interval = std::chrono::milliseconds(100);
// For the second replica's report of an entry.
constexpr Duration feed_confirmation_timeout = std::chrono::milliseconds(300);
// For the start of the streams, and for an index that other replicas have committed. It covers two
// heartbeats.
constexpr Duration feed_progress_timeout = std::chrono::milliseconds(1500);
// Further callers may still ask for an entry that one has read.
constexpr Duration consumed_entry_lifetime = std::chrono::seconds(1);
constexpr Duration feed_idle_timeout = std::chrono::seconds(5);

}  // namespace

class FeedSubscription::FollowStream final : public StreamCall<v1::FollowResponse> {
 public:
  FollowStream(FeedSubscription& subscription, ReplicaId replica)
      : StreamCall(subscription.connections_, replica), subscription_(&subscription) {}

  void start_stream(bool is_indexes_only) {
    v1::FollowRequest request;
    *request.mutable_feed() = to_proto(subscription_->feed_);
    request.set_indexes_only(is_indexes_only);
    start_call("Ledger/Follow");
    send_proto(request);
    finish_output();
  }
  void detach_stream() {
    subscription_ = nullptr;
    cancel_stream();
  }

 private:
  void handle_response(const v1::FollowResponse& response) override {
    if (subscription_ != nullptr) subscription_->handle_update(*this, response);
  }
  void handle_end(const Error& /*error*/) override {
    if (subscription_ != nullptr) subscription_->fail_streams(to_replica_set(replica_));
  }

  FeedSubscription* subscription_;
};

void FeedSubscription::add_request(WatchQuery query, Callback<TransferPage> callback) {
  const TimePoint now = request_time_ = Clock::now();
  if (connections_.is_closed()) return read_page_(std::move(query), std::move(callback));
  schedule_check();
  if (source_ && codec_ != CursorCodec(*connections_.get_context().get_configurations())) close_streams();
  if (!source_ && now >= next_open_time_) open_streams(now);
  const Result<LogIndex> cursor = capture_error([&] { return codec_.decode_cursor(*query.cursor); });
  const auto* index = std::get_if<LogIndex>(&cursor);
  if (index == nullptr || !entries_.has_started() || *index < entries_.get_start_index())
    return read_page_(std::move(query), std::move(callback));
  consumed_index_ = *index;
  if (*index > entries_.get_confirmed_index() && !awaited_index_) awaited_index_ = {*index, now};
  const TimePoint deadline = now + query.wait;
  const auto position = requests_.insert(requests_.end(), {std::move(query), *index, std::move(callback)});
  position->timer =
      connections_.get_executor().schedule_task(deadline, [this, position] { expire_request(position); });
  answer_requests();
}

void FeedSubscription::open_streams(TimePoint now) {
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  const int voter_count = std::popcount(tracker.get_voters());
  const bool needs_witness = connections_.get_options().confirms_reads && voter_count > 1;
  if (std::popcount(tracker.get_voters() & ~excluded_replicas_) < (needs_witness ? 2 : 1))
    excluded_replicas_ = 0;
  connections_.track_replicas(now);
  codec_ = CursorCodec(*connections_.get_context().get_configurations());
  feed_.cursor.reset();
  open_time_ = now;
  const auto open_stream = [&](std::shared_ptr<FollowStream>& stream, bool is_indexes_only) {
    const ReplicaSet used_replicas = get_replicas();
    const ReplicaId replica =
        tracker.select_read_replica(connections_.get_spread_index(), excluded_replicas_ | used_replicas, now);
    if ((used_replicas & to_replica_set(replica)) != 0)
      throw_error(ErrorCode::unavailable, "the feed has no second replica");
    stream = std::make_shared<FollowStream>(*this, replica);
    stream->start_stream(is_indexes_only);
  };
  const auto open_both = [&] {
    open_stream(source_, /*is_indexes_only=*/false);
    if (needs_witness) open_stream(witness_, /*is_indexes_only=*/true);
  };
  if (!describe_failure(open_both).empty()) fail_streams(0);
}

void FeedSubscription::handle_update(const FollowStream& stream, const v1::FollowResponse& response) {
  const TimePoint now = Clock::now();
  const LogIndex end_index = response.page().next_cursor();
  ReplicaSet suspects = to_replica_set(stream.get_replica());
  try {
    FeedUpdate update = from_proto(response);
    if (&stream == source_.get()) {
      TransferPage page =
          verify_watch_answer(connections_.get_context(), feed_, std::move(update.page), codec_);
      feed_.cursor = page.next_cursor;
      suspects = get_replicas();
      if (!witness_) {
        update.indexes.clear();
        for (const Receipt& receipt : page.receipts) update.indexes.push_back(receipt.get_index());
      }
      entries_.add_source_page(std::move(page), end_index, now);
    }
    suspects = get_replicas();
    if (!witness_ || &stream == witness_.get()) entries_.add_witness_indexes(update.indexes, end_index, now);
  } catch (const Error&) {
    connections_.refresh_configurations(stream.get_replica());  // The update may name a new configuration.
    return fail_streams(suspects);
  }
  answer_requests();
}

ReplicaSet FeedSubscription::get_replicas() const {
  return (source_ ? to_replica_set(source_->get_replica()) : 0) |
         (witness_ ? to_replica_set(witness_->get_replica()) : 0);
}

void FeedSubscription::fail_streams(ReplicaSet suspects) {
  excluded_replicas_ |= suspects;
  next_open_time_ = Clock::now() + backoff_.take_delay();
  close_streams();
}

void FeedSubscription::close_streams() {
  for (auto* stream : {&source_, &witness_}) {
    if (*stream) std::exchange(*stream, nullptr)->detach_stream();
  }
  entries_ = {};
  awaited_index_.reset();
  while (!requests_.empty()) {
    Request request = take_request(requests_.begin());
    read_page_(std::move(request.query), std::move(request.callback));
  }
}

void FeedSubscription::schedule_check() {
  if (std::exchange(is_check_scheduled_, true)) return;
  connections_.get_executor().schedule_task(Clock::now() + feed_check_interval, [self = shared_from_this()] {
    self->is_check_scheduled_ = false;
    self->check_streams();
  });
}

void FeedSubscription::check_streams() {
  const TimePoint now = Clock::now();
  if (connections_.is_closed() || now - request_time_ > feed_idle_timeout) return close_streams();
  schedule_check();
  if (!source_) return;
  connections_.track_replicas(now);
  connections_.exchange_fork_reports(now);
  const ReplicaSet late_replica =
      to_replica_set((entries_.is_source_behind() || !witness_ ? source_ : witness_)->get_replica());
  if (!entries_.has_started()) {
    if (now - open_time_ > feed_progress_timeout) fail_streams(late_replica);
    return;
  }
  if (now - entries_.get_unconfirmed_time().value_or(now) > feed_confirmation_timeout)
    return fail_streams(late_replica);
  if (awaited_index_ && awaited_index_->first <= entries_.get_confirmed_index()) awaited_index_.reset();
  if (awaited_index_ && now - awaited_index_->second > feed_progress_timeout)
    return fail_streams(late_replica);
  entries_.drop_entries(consumed_index_, now - consumed_entry_lifetime);
  answer_requests();
  if (now - open_time_ < feed_idle_timeout) return;
  backoff_.reset_delay();
  excluded_replicas_ = 0;
  // The first streams can precede any measurement of distances, and later ones have avoided a failure.
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  const ReplicaId nearest = tracker.find_nearest_replica(connections_.get_spread_index(), 0, now);
  const ReplicaId second =
      tracker.find_nearest_replica(connections_.get_spread_index(), to_excluded_set(nearest), now);
  if (nearest == no_replica || second == no_replica) return;
  const ReplicaSet near_replicas =
      connections_.get_site_replicas(nearest) | connections_.get_site_replicas(second);
  if ((get_replicas() & ~near_replicas) != 0) close_streams();
}

bool FeedSubscription::can_answer(const Request& request) const {
  return entries_.has_started() && entries_.get_start_index() <= request.cursor_index &&
         request.cursor_index < entries_.get_confirmed_index();
}

// A callback's further request is a later task, so requests_ does not change meanwhile.
void FeedSubscription::answer_requests() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    const RequestPosition position = next++;
    if (position->cursor_index < entries_.get_start_index()) {
      Request request = take_request(position);
      read_page_(std::move(request.query), std::move(request.callback));
    } else if (can_answer(*position)) {
      TransferPage page = entries_.copy_page(position->cursor_index, position->query, codec_);
      if (!page.receipts.empty()) take_request(position).callback(std::move(page));
    }
  }
}

FeedSubscription::Request FeedSubscription::take_request(RequestPosition position) {
  if (position->timer) connections_.get_executor().cancel_task(*position->timer);
  Request request = std::move(*position);
  requests_.erase(position);
  return request;
}

// Streams that have not advanced may be those of isolated replicas, which only a read barrier detects.
void FeedSubscription::expire_request(RequestPosition position) {
  position->timer.reset();
  Request request = take_request(position);
  if (can_answer(request))
    return request.callback(entries_.copy_page(request.cursor_index, request.query, codec_));
  request.query.wait = {};
  read_page_(std::move(request.query), std::move(request.callback));
}

}  // namespace lemark
