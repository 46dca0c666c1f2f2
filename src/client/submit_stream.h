#pragma once

#include <deque>

#include "client/stream_call.h"

namespace lemark {

// One Submit call to one replica. Every method runs on the executor's thread.
class SubmitStream final : public StreamCall<v1::SubmitResponse> {
 public:
  struct Request {
    uint64_t id = 0;
    SharedBatch batch;
    // These two apply only with `batch`.
    TimePoint submission_time;  // Of its oldest transfer.
    TimePoint deadline;
  };
  struct Handlers {
    std::function<void(const v1::SubmitResponse&)> on_response;
    std::function<void(const Error&)> on_failure;  // The stream has ended.
  };

  SubmitStream(Connections& connections, ReplicaId replica, Handlers handlers);

  static void encode_request(const Request& request, const ClientOptions& options,
                             v1::SubmitRequest& message);

  void start_stream(bool may_share_connection);
  // A null `batch` is a probe.
  void send_request(Request request);
  // No handler runs afterwards.
  void abandon_stream();

 private:
  void schedule_write();
  void write_message();
  void handle_output_drained() override { schedule_write(); }
  void handle_response(const v1::SubmitResponse& message) override;
  void handle_end(const Error& error) override;

  const Handlers handlers_;
  std::deque<Request> write_queue_;
  bool is_write_scheduled_ = false;
  bool is_cancelled_ = false;
};

}  // namespace lemark
