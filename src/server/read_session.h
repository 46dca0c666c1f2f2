#pragma once

#include "lemark/v1/ledger.pb.h"
#include "server/server_call.h"

namespace lemark {

// One Read stream. The answers that are ready in one iteration leave in one message.
class ReadSession final : public ServerCall {
 public:
  ReadSession(ServiceLoop& loop, SharedCaller caller);
  ~ReadSession() override;

 private:
  struct OpenRequest;

  void handle_start() override;
  void handle_message(ByteView message) override;
  void handle_input_end() override;
  void handle_output_drained() override { advance_stream(); }

  // Starts `request` when the party's rate permits it, or refuses it if that takes over read_timeout.
  void schedule_request(const std::shared_ptr<OpenRequest>& request, size_t call_weight, bool has_polls);
  void start_request(const std::shared_ptr<OpenRequest>& request, size_t call_weight);
  void start_query(const std::shared_ptr<OpenRequest>& request, size_t offset);
  void add_answer(const OpenRequest& request, size_t offset, ReadAnswer answer);
  void send_answers();
  // Pauses or resumes the input, or ends the stream.
  void advance_stream();

  v1::ReadResponse response_;
  size_t open_query_count_ = 0;
  bool is_throttled_ = false;
  bool has_input_ended_ = false;
};

}  // namespace lemark
