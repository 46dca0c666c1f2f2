#pragma once

#include <grpcpp/grpcpp.h>

#include <deque>

#include "rpc/conversions.h"
#include "rpc/credentials.h"
#include "server/service_context.h"

namespace lemark {

// The life cycle of one bidirectional stream. At most one read and one write are outstanding, and the
// stream ends once its input has ended and no request is open.
//
// Session is the derived class. An Output is a queued response that is not yet encoded.
template <typename Session, typename InputMessage, typename OutputMessage, typename Output>
class StreamSession : public std::enable_shared_from_this<Session> {
 public:
  using Stream = grpc::ServerAsyncReaderWriter<OutputMessage, InputMessage>;
  template <typename Service>
  using RequestMethod = void (Service::*)(grpc::ServerContext*, Stream*, grpc::CompletionQueue*,
                                          grpc::ServerCompletionQueue*, void*);

  // Accepts one stream on `queue`, and then the next.
  template <typename Service>
  static void accept_stream(ServiceContext& context, std::type_identity_t<Service>& service,
                            RequestMethod<Service> request_method, grpc::ServerCompletionQueue& queue) {
    const std::shared_ptr<StreamSession> session = std::make_shared<Session>(context, queue);
    void* tag = create_completion_tag([session, request_method, &context, &service, &queue](bool is_ok) {
      accept_stream(context, service, request_method, queue);
      if (is_ok) session->start_session();
    });
    (service.*request_method)(&session->server_context_, &session->stream_, &queue, &queue, tag);
  }

  StreamSession(ServiceContext& context, grpc::CompletionQueue& queue) : context_(context), queue_(queue) {}
  virtual ~StreamSession() = default;

 protected:
  // Sets usage_ and counts the stream in it. An Error ends the stream.
  virtual void admit_caller(const Caller& caller) = 0;
  // Runs on an RPC thread, and calls finish_read then or later. `message` is valid until that call.
  virtual void handle_message(InputMessage& message) = 0;
  // Whether the next read waits for open requests. Runs under mutex_.
  virtual bool is_window_full() const = 0;
  // Takes at least one element of outputs_, and calls write_message.
  virtual void write_outputs() = 0;

  // Ends the current read, and with `final_status` the input.
  void finish_read(std::optional<grpc::Status> final_status = std::nullopt) {
    {
      const std::scoped_lock lock(mutex_);
      is_reading_ = false;
      final_status_ = std::move(final_status);
    }
    advance_stream();
  }

  // Starts the next read, or ends the stream, if either is due.
  void advance_stream() {
    std::unique_lock lock(mutex_);
    if (is_reading_ || has_finished_) return;
    if (final_status_) {
      if (open_request_count_ > 0) return;
      has_finished_ = true;
      lock.unlock();
      return stream_.Finish(*final_status_, create_completion_tag([self = get_base()](bool) {}));
    }
    if (is_window_full()) return;
    is_reading_ = true;
    const Duration delay = std::exchange(read_delay_, {});
    lock.unlock();
    if (delay == Duration::zero()) return start_read();
    schedule_on_queue(queue_, delay, [self = get_base()] { self->start_read(); });
  }

  // Moves `outputs` to the end of outputs_.
  void queue_outputs(std::span<Output> outputs) {
    {
      const std::scoped_lock lock(mutex_);
      std::ranges::move(outputs, std::back_inserter(outputs_));
      if (std::exchange(is_writing_, true)) return;
    }
    post_write();
  }

  // `handle_completion` must call finish_write. After a failed write, messages are dropped.
  template <typename Handler>
  void write_message(const OutputMessage& message, Handler handle_completion) {
    if (has_write_failed_) return context_.workers.submit_task([=] { handle_completion(false); });
    stream_.Write(message, create_completion_tag(std::move(handle_completion)));
  }

  // Closes `completed_count` requests, and starts the next write if outputs remain.
  void finish_write(size_t completed_count, bool is_ok) {
    has_write_failed_ = !is_ok;
    {
      const std::scoped_lock lock(mutex_);
      open_request_count_ -= completed_count;
      is_writing_ = !outputs_.empty();
      if (!is_writing_) return;
    }
    post_write();
  }

  ServiceContext& context_;
  grpc::CompletionQueue& queue_;
  std::optional<PublicKey> caller_key_;
  std::shared_ptr<CallerUsage> usage_;

  std::mutex mutex_;  // Guards the following members.
  std::deque<Output> outputs_;
  size_t open_request_count_ = 0;  // From their arrival until their final outputs are written.
  Duration read_delay_{};          // Of the next read.

 private:
  std::shared_ptr<StreamSession> get_base() { return this->shared_from_this(); }

  // Always on a worker, since encoding and sending on an RPC thread would delay every stream's reads.
  void post_write() {
    context_.workers.submit_task([self = get_base()] { self->write_outputs(); });
  }

  void start_session() {
    try {
      caller_key_ = get_caller_key(server_context_);
      admit_caller(*context_.callers.get_caller(caller_key_, get_configuration_number(server_context_)));
    } catch (const Error& error) {
      context_.metrics.count_request_error(error.get_code());
      return finish_read(to_grpc_status(error));
    }
    advance_stream();
  }

  void start_read() {
    stream_.Read(&message_, create_completion_tag([self = get_base()](bool is_ok) {
      if (!is_ok) return self->finish_read(grpc::Status::OK);
      self->handle_message(self->message_);
    }));
  }

  grpc::ServerContext server_context_;
  Stream stream_{&server_context_};
  InputMessage message_;
  std::optional<grpc::Status> final_status_;  // Set once the input has ended.
  bool is_reading_ = false;
  bool is_writing_ = false;
  bool has_finished_ = false;
  std::atomic<bool> has_write_failed_ = false;
};

}  // namespace lemark
