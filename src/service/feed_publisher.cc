#include "service/feed_publisher.h"

namespace lemark {
namespace {

// An update without entries advances a quiet feed's cursor, and makes the server check the subscriber's key.
constexpr Duration feed_heartbeat_interval = std::chrono::milliseconds(500);
constexpr uint64_t max_unpublished_entry_count = 65'536;

// A client verifies every receipt, so the replica checks those of one subscriber per commit, in turn.
ReceiptSummaries summarize_sample(std::span<const RoutedUpdate> updates, uint64_t sample_number) {
  for (size_t count = 0; count < updates.size(); ++count) {
    const auto& [subscriber, result] = updates[(sample_number + count) % updates.size()];
    const auto* update = std::get_if<FeedUpdate>(&result);
    if (update != nullptr && !update->page.ranges.empty())
      return summarize_receipts(subscriber->query, update->page);
  }
  return {};
}

}  // namespace

FeedPublisher::FeedPublisher(Runtime& runtime, const Consensus& consensus, FrameLog& frame_log,
                             ReceiptLookup& receipt_lookup, AnswerGate& answer_gate)
    : Component(runtime),
      consensus_(consensus),
      frame_log_(frame_log),
      receipt_lookup_(receipt_lookup),
      answer_gate_(answer_gate) {
  frame_log.add_frame_observer(*this);
}

void FeedPublisher::add_subscriber(SharedFeedSubscriber subscriber) {
  if (subscribers_.empty()) published_index_ = consensus_.get_commit_id().index;
  subscriber->query.cursor = published_index_;
  subscribers_.push_back(std::move(subscriber));
  routes_.reset();
  send_empty_updates(std::span(subscribers_).last(1));
}

void FeedPublisher::make_progress() {
  if (subscribers_.empty() || is_job_running_) return;
  const LogIndex commit_index = consensus_.get_commit_id().index;
  if (commit_index < published_index_) return end_subscriptions("has replaced its log");
  if (std::exchange(is_heartbeat_due_, false)) send_empty_updates(subscribers_);
  if (commit_index > published_index_) publish_entries(commit_index);
}

void FeedPublisher::handle_tick() {
  const auto has_ended = [](const SharedFeedSubscriber& subscriber) { return subscriber->has_ended.load(); };
  if (std::erase_if(subscribers_, has_ended) > 0) routes_.reset();
  if (subscribers_.empty()) frame_batches_.clear();
  if (runtime_.get_time() < next_heartbeat_time_) return;
  next_heartbeat_time_ = runtime_.get_time() + feed_heartbeat_interval;
  is_heartbeat_due_ = true;
}

void FeedPublisher::handle_frame(const Frame& frame, std::span<const SharedBatch> batches,
                                 const FrameSummary& /*summary*/) {
  if (routes_ && routes_->needs_payloads())
    frame_batches_[frame.header.first_index].assign(batches.begin(), batches.end());
}

void FeedPublisher::handle_rollback(LogIndex last_index) {
  frame_batches_.erase(frame_batches_.upper_bound(last_index), frame_batches_.end());
}

void FeedPublisher::publish_entries(LogIndex commit_index) {
  const uint64_t entry_count = commit_index - published_index_;
  if (entry_count > max_unpublished_entry_count) return end_subscriptions("is too far behind its commits");
  auto receipts = receipt_lookup_.open_recent_receipts({published_index_ + 1, commit_index});
  if (!receipts) return end_subscriptions("does not have the committed frames in memory");
  if (!routes_) routes_ = std::make_shared<const FeedRoutes>(subscribers_);
  std::vector<std::shared_ptr<const LeafList>> frames;
  std::vector<std::vector<SharedBatch>> decoded_batches;
  std::vector<SharedBytes> compressed_batches;
  for (; published_index_ < commit_index; published_index_ += frames.back()->size()) {
    const LogFrame& frame = *frame_log_.find_frame(published_index_ + 1);
    LEMARK_CHECK(frame.frame->header.first_index == published_index_ + 1, "commit {} does not end a frame",
                 published_index_);
    frames.push_back(frame.leaves);
    if (auto retained = frame_batches_.extract(published_index_ + 1)) {
      decoded_batches.push_back(std::move(retained.mapped()));
    } else if (routes_->needs_payloads()) {
      compressed_batches.push_back(frame.frame->batches);
    }
  }
  frame_batches_.erase(frame_batches_.begin(), frame_batches_.upper_bound(commit_index));
  is_job_running_ = true;
  runtime_.submit_job(
      JobQueue::pool,
      [this, commit_index, routes = routes_, job_number = ++job_count_, receipts = std::move(*receipts),
       frames = std::move(frames), decoded_batches = std::move(decoded_batches),
       compressed_batches = std::move(compressed_batches)]() mutable -> Completion {
        PayloadIndex payloads;
        for (const auto& batches : decoded_batches) payloads.add_batches(batches);
        for (const SharedBytes& batches : compressed_batches)
          payloads.add_batches(decompress_batches(batches));
        auto updates = routes->route_entries(frames, commit_index, payloads, receipts);
        ReceiptSummaries summaries = summarize_sample(updates, job_number);
        return [this, updates = std::move(updates), summaries = std::move(summaries)]() mutable {
          is_job_running_ = false;
          answer_gate_.send_feed_updates(std::move(updates), summaries);
        };
      });
}

void FeedPublisher::send_empty_updates(std::span<const SharedFeedSubscriber> subscribers) {
  std::vector<RoutedUpdate> updates;
  for (const SharedFeedSubscriber& subscriber : subscribers)
    updates.push_back(
        {subscriber, FeedUpdate{{.next_cursor = published_index_, .commit_index = published_index_}}});
  answer_gate_.send_feed_updates(std::move(updates), {});
}

void FeedPublisher::end_subscriptions(std::string_view reason) {
  const Error error(ErrorCode::unavailable,
                    fmt::format("{} {}", format_replica_name(runtime_.get_self()), reason));
  std::vector<RoutedUpdate> updates;
  for (SharedFeedSubscriber& subscriber : std::exchange(subscribers_, {}))
    updates.push_back({std::move(subscriber), error});
  routes_.reset();
  answer_gate_.send_feed_updates(std::move(updates), {});
}

}  // namespace lemark
