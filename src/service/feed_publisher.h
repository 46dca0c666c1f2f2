#pragma once

#include "service/answer_gate.h"
#include "service/feed_routes.h"
#include "service/receipt_lookup.h"

namespace lemark {

// Pushes each commit's entries to the subscribers of their feeds, from the frames in memory.
//
// All subscribers share one position, and the publisher keeps nothing for any of them. Each gets every entry
// of its feed after its first update, or else an error that ends the subscription. Catching up is the job of
// MemberReads.
class FeedPublisher : public Component, private FrameObserver {
 public:
  FeedPublisher(Runtime& runtime, const Consensus& consensus, FrameLog& frame_log,
                ReceiptLookup& receipt_lookup, AnswerGate& answer_gate);

  void add_subscriber(SharedFeedSubscriber subscriber);
  void make_progress() override;
  void handle_tick() override;

 private:
  void handle_frame(const Frame& frame, std::span<const SharedBatch> batches,
                    const FrameSummary& summary) override;
  void handle_rollback(LogIndex last_index) override;

  void publish_entries(LogIndex commit_index);
  void send_empty_updates(std::span<const SharedFeedSubscriber> subscribers);
  void end_subscriptions(std::string_view reason);

  const Consensus& consensus_;
  FrameLog& frame_log_;
  ReceiptLookup& receipt_lookup_;
  AnswerGate& answer_gate_;

  std::vector<SharedFeedSubscriber> subscribers_;
  std::shared_ptr<const FeedRoutes> routes_;  // Null after a change of subscribers_.
  // Those of the unpublished frames, by first index, so that payloads need no second decompression.
  std::map<LogIndex, std::vector<SharedBatch>> frame_batches_;
  LogIndex published_index_ = 0;  // It includes the entries of the running job.
  bool is_job_running_ = false;
  bool is_heartbeat_due_ = false;  // It must not overtake the updates of the running job.
  uint64_t job_count_ = 0;
  Duration next_heartbeat_time_{};
};

}  // namespace lemark
