#pragma once

#include "client/bypass_policy.h"
#include "client/submit_stream.h"

namespace lemark {

// Keeps a Submit stream open to the client's origin: the nearest healthy replica.
// Every method runs on the executor's thread.
//
// A new stream carries only a probe until its replica accepts it, so that a search does not resend batches.
// An origin that fails for this client is left at once. One that is only farther first answers its batches,
// which keeps their order. A failover may use another client's connection, which the stream later leaves in
// the same way.
class OriginStream {
 public:
  // What the origin reports about its load with an update.
  struct Delays {
    Duration retry_delay;
    Duration queue_delay;
  };
  struct Handlers {
    // A stream is ready. Requests sent on earlier streams will get no answer.
    std::function<void()> on_ready;
    // Throws an Error if the update is wrong, which closes the stream.
    std::function<void(uint64_t request_id, SubmitUpdate, Delays)> on_update;
    // The stream has closed.
    std::function<void(const Error&)> on_failure;
  };

  OriginStream(Connections& connections, Handlers handlers);

  // Opens, checks or replaces the stream. While requests wait, call it again by get_next_check_time.
  void maintain_stream(TimePoint now);
  TimePoint get_next_check_time(TimePoint now) const;
  bool is_ready() const { return is_ready_; }
  bool accepts_batches() const { return is_ready_ && !is_draining_; }
  // These three require is_ready(). `request.id` is not 0.
  void send_batch(SubmitStream::Request request);
  ReplicaId get_replica() const { return stream_->get_replica(); }
  void record_latency(Duration latency);
  // The version to sign batches in, or nothing while no second replica has confirmed an old one.
  std::optional<FormatVersion> find_format_version();
  void record_receipt() { bypass_.record_receipt(); }
  // For how long transfers have waited since the last receipt.
  Duration get_wait_duration() const { return bypass_.get_wait_time(); }
  // The latest one that the client knew when it last opened a stream.
  uint64_t get_configuration_number() const { return configuration_number_; }
  // What most recently kept requests from being answered.
  std::string describe_failure() const;
  void close_stream();

 private:
  std::shared_ptr<SubmitStream> start_stream(ReplicaId replica, bool is_failover);
  void open_stream(TimePoint now);
  void handle_response(const v1::SubmitResponse& response);
  void handle_probe_update(const SubmitUpdate& update);
  void handle_stream_end(const Error& error);
  void handle_failure(const Error& error);
  // Closes the stream and returns true if `error` is permanent, and no second replica has been asked yet.
  bool retry_refusal(const Error& error);
  // Whether the replica is still receiving a batch, on a slow link.
  bool is_uploading(TimePoint now) const;
  // Whether its receipts are still arriving, on a slow link.
  bool is_downloading(TimePoint now) const;
  // Since then the origin has left this client's requests unanswered, and has sent no other client a receipt.
  TimePoint get_origin_silence_start() const;
  void check_stream(TimePoint now);
  void check_origin(TimePoint now);
  void handle_candidate_result(bool is_accepted);
  void close_candidate();

  Connections& connections_;
  ReplicaTracker& tracker_;
  const Handlers handlers_;
  BypassPolicy bypass_;
  std::shared_ptr<SubmitStream> stream_;
  std::shared_ptr<SubmitStream> candidate_;  // To the next origin, while stream_ is ready.
  ReplicaId last_replica_ = no_replica;
  uint64_t configuration_number_ = 0;
  uint64_t stream_count_ = 0;
  bool has_had_answer_ = false;
  bool is_ready_ = false;
  bool is_candidate_ready_ = false;
  bool is_draining_ = false;          // New batches wait for the candidate.
  FormatVersion format_version_ = 0;  // From the latest response.
  size_t unanswered_count_ = 0;
  size_t max_unanswered_batch_bytes_ = 0;
  size_t sent_bytes_ = 0;               // Since unanswered_count_ was 0.
  size_t expected_response_bytes_ = 0;  // Likewise.
  TimePoint silence_start_time_;
  TimePoint wait_start_time_;  // Unlike silence_start_time_, it ignores the progress of an upload.
  Duration answer_timeout_{};
  Duration suspicion_timeout_{};
  TimePoint next_check_time_;
  bool is_searching_ = false;
  // The next three are reset by a successful update.
  bool has_left_slow_origin_ = false;
  bool has_reconnected_ = true;
  ReplicaSet failed_replicas_ = 0;  // A stream to one of these waits for reconnect_time_.
  Term failure_term_ = 0;           // An election clears failed_replicas_.
  TimePoint reconnect_time_;
  Backoff reconnect_backoff_;
  std::string failure_message_;
};

}  // namespace lemark
