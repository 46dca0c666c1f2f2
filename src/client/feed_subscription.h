#pragma once

#include <list>

#include "client/pushed_entries.h"
#include "client/stream_call.h"

namespace lemark {

// Answers the requests of one feed from the Follow streams of two replicas. Every method runs on the
// executor's thread.
//
// It only makes pages sooner and cheaper. A request that it cannot answer becomes a Watch call, and those
// handle backlogs, failover, refusals, disaster recoveries and the replicas of release 1.2.0.
class FeedSubscription : public std::enable_shared_from_this<FeedSubscription> {
 public:
  using PageReader = std::function<void(WatchQuery, Callback<TransferPage>)>;

  // `feed` supplies the filters.
  FeedSubscription(Connections& connections, WatchQuery feed, PageReader read_page)
      : connections_(connections), feed_(std::move(feed)), read_page_(std::move(read_page)) {}

  // Requires a query with a cursor and the filters of the feed.
  void add_request(WatchQuery query, Callback<TransferPage> callback);
  // True once it has no stream, request or timer.
  bool is_idle() const { return !is_check_scheduled_ && requests_.empty(); }
  // Passes the waiting requests to read_page.
  void close_streams();

 private:
  class FollowStream;
  struct Request {
    WatchQuery query;
    LogIndex cursor_index = 0;
    Callback<TransferPage> callback;
    std::optional<Executor::Timer> timer;
  };
  using RequestPosition = std::list<Request>::iterator;

  void open_streams(TimePoint now);
  void handle_update(const FollowStream& stream, const v1::FollowResponse& response);
  // The next streams avoid `suspects`, if they can.
  void fail_streams(ReplicaSet suspects);
  ReplicaSet get_replicas() const;
  void schedule_check();
  void check_streams();
  bool can_answer(const Request& request) const;
  void answer_requests();
  Request take_request(RequestPosition position);
  void expire_request(RequestPosition position);

  Connections& connections_;
  WatchQuery feed_;  // Its cursor is the end of the source's latest update.
  const PageReader read_page_;
  std::list<Request> requests_;

  std::shared_ptr<FollowStream> source_;
  std::shared_ptr<FollowStream> witness_;  // Null if reads need no confirmation.
  CursorCodec codec_;                      // When the streams were opened.
  PushedEntries entries_;
  // An index that the streams must reach, since a caller has it, and from when on.
  std::optional<std::pair<LogIndex, TimePoint>> awaited_index_;
  LogIndex consumed_index_ = 0;
  TimePoint request_time_;
  TimePoint open_time_;
  TimePoint next_open_time_;
  Backoff backoff_{std::chrono::milliseconds(20), std::chrono::seconds(2)};
  ReplicaSet excluded_replicas_ = 0;
  bool is_check_scheduled_ = false;
};

}  // namespace lemark
