#pragma once

#include <map>

#include "client/stream_call.h"

namespace lemark {

// One attempt of one read.
struct ReadAttempt {
  ReadQuery query;
  Duration timeout{};  // From the moment it is sent.
  TimePoint deadline;  // Of the read, with all its attempts.
  // After the error of a timeout, it runs again if the replica still answers.
  std::function<void(ReplicaId replica, ReadAnswer answer)> handle_answer;
  // Optional. Runs once a replica has been selected, and may add attempts of another route.
  std::function<void(ReplicaId replica)> handle_send;
};

// One Read call to one replica. Every method runs on the executor's thread.
//
// A query occupies the stream's window until the replica answers it, even after its attempt has timed out.
// Timeouts also grow with the latency of the answers. So retries add no load to a replica that is behind.
// A query that the replica refuses for overload shrinks the window, or pauses the stream if that is
// already least, so further reads wait in the client.
class ReadStream final : public StreamCall<v1::ReadResponse> {
 public:
  // `handle_progress` runs after each response, and after the stream has ended.
  ReadStream(Connections& connections, ReplicaId replica, std::function<void()> handle_progress);

  void start_stream(bool may_share_connection) { start_call("Ledger/Read", may_share_connection); }
  // Requires 1 to max_read_query_count attempts, and at most get_free_query_count.
  // With `has_other_replica`, a timeout also counts the stream's silence before the attempt.
  void send_attempts(std::vector<ReadAttempt> attempts, bool has_other_replica);
  // Reports a timeout to the attempts whose own has passed and, if `is_failing`, to those that another
  // replica can answer. Returns true if others remain.
  bool expire_attempts(TimePoint now, bool is_failing);

  size_t get_free_query_count() const;
  // How long the replica has left its open queries without any answer.
  Clock::duration get_silence(TimePoint now) const {
    return open_queries_.empty() ? Clock::duration() : now - silence_start_time_;
  }

 private:
  struct OpenQuery {
    TimePoint send_time;
    TimePoint deadline;
    TimePoint download_deadline;  // The only limit while answers are arriving slowly.
    std::optional<Duration> max_silence;
    decltype(ReadAttempt::handle_answer) handle_answer;
    bool is_overdue = false;
  };

  void handle_response(const v1::ReadResponse& response) override;
  void handle_end(const Error& error) override;
  void accept_answer(const v1::ReadResponse::Answer& message);
  void update_window(bool is_refusal);

  const std::function<void()> handle_progress_;
  std::optional<Error> bad_answer_error_;
  std::map<uint64_t, OpenQuery> open_queries_;  // By query ID.
  double window_query_count_ = max_open_query_count;
  TimePoint resume_time_;
  Backoff pause_backoff_{std::chrono::milliseconds(20), std::chrono::milliseconds(500)};
  uint64_t next_query_id_ = 0;
  uint64_t first_attempt_id_ = 0;  // The open queries before it have timed out.
  TimePoint next_scan_time_;
  Duration smoothed_latency_{};
  TimePoint silence_start_time_;  // The last response, or the first request after an idle period.
};

}  // namespace lemark
