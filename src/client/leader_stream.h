#pragma once

#include "client/forwarding_policy.h"
#include "client/submit_stream.h"

namespace lemark {

// Keeps a Submit stream open to the leader. Every method runs on the executor's thread.
//
// A new stream carries only a probe until its replica confirms that it leads, so that a search does not
// resend batches. A silent leader is left only for another one, so that overload causes no retry storm.
// If a live leader issues no receipt for seconds, the stream goes to a follower, which forwards the batches.
class LeaderStream {
 public:
  struct Handlers {
    // A stream to the leader is ready. Requests sent on earlier streams will get no answer.
    std::function<void()> on_ready;
    // Throws an Error if the update is wrong, which closes the stream.
    std::function<void(uint64_t request_id, SubmitUpdate)> on_update;
    // The stream has closed.
    std::function<void(const Error&)> on_failure;
  };

  LeaderStream(Connections& connections, Handlers handlers);

  // Opens, checks or replaces the stream. Call it every few milliseconds while requests wait.
  void maintain_stream(TimePoint now);
  // Whether the stream is ready, and will not be suspected by `time` even if it stays silent.
  bool is_responsive(TimePoint time) const;
  bool is_ready() const { return is_ready_; }
  // These two require is_ready(). `request.id` is not 0.
  void send_batch(SubmitStream::Request request);
  ReplicaId get_replica() const { return stream_->get_replica(); }
  // From the latest response.
  FormatVersion get_format_version() const { return format_version_; }
  void record_receipt() { forwarding_.record_receipt(); }
  // The latest one that the client knew when it last opened a stream.
  uint64_t get_configuration_number() const { return configuration_number_; }
  // What most recently kept requests from being answered.
  std::string describe_failure() const;
  void close_stream();

 private:
  void record_answer();
  void open_stream(ReplicaId replica);
  void handle_response(const v1::SubmitResponse& response);
  void handle_probe_update(const SubmitUpdate& update);
  void handle_failure(const Error& error);
  // Closes the stream and returns true if `error` is permanent, and no second replica has been asked yet.
  bool retry_refusal(const Error& error);
  bool is_suspect(TimePoint time) const;
  void check_silence(TimePoint now);

  Connections& connections_;
  ReplicaTracker& tracker_;
  const Handlers handlers_;
  ForwardingPolicy forwarding_;
  std::shared_ptr<SubmitStream> stream_;
  uint64_t configuration_number_ = 0;
  bool is_ready_ = false;
  FormatVersion format_version_ = initial_format_version;
  size_t unanswered_count_ = 0;
  uint64_t answer_count_ = 0;
  TimePoint connection_check_time_ = Clock::now();
  TimePoint silence_start_time_;
  bool is_searching_ = false;
  // Since the last successful update. A stream to one of these waits for reconnect_time_.
  ReplicaSet failed_replicas_ = 0;
  Term failure_term_ = 0;  // An election clears failed_replicas_.
  TimePoint reconnect_time_;
  Backoff reconnect_backoff_;
  Duration connection_timeout_;
  std::string failure_message_;
};

}  // namespace lemark
