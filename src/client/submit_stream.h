#pragma once

#include <deque>

#include "client/connections.h"

namespace lemark {

// One Submit call to one replica. Every method runs on the executor's thread.
class SubmitStream : public std::enable_shared_from_this<SubmitStream> {
 public:
  struct Handlers {
    std::function<void(const v1::SubmitResponse&)> on_response;
    std::function<void(const Error&)> on_failure;  // The stream has ended.
  };

  SubmitStream(Connections& connections, ReplicaId replica, bool is_forwarding, Handlers handlers);

  void start_stream();
  // A null `batch` is a probe.
  void send_request(uint64_t request_id, SharedBatch batch);
  // No handler runs afterwards.
  void cancel_stream();
  ReplicaId get_replica() const { return replica_; }

 private:
  void* create_tag(void (SubmitStream::*method)(bool));
  void handle_start(bool is_ok);
  void handle_read(bool is_ok);
  void handle_write(bool is_ok);
  void handle_finish(bool is_ok);

  Connections& connections_;
  const ReplicaId replica_;
  const bool is_forwarding_;
  const Handlers handlers_;
  grpc::ClientContext context_;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<v1::SubmitRequest, v1::SubmitResponse>> call_;
  std::deque<std::pair<uint64_t, SharedBatch>> write_queue_;
  v1::SubmitRequest request_;
  v1::SubmitResponse response_;
  grpc::Status status_;
  bool is_writable_ = false;
  bool has_ended_ = false;
  bool is_cancelled_ = false;
};

}  // namespace lemark
