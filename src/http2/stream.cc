#include "http2/stream.h"

#include <endian.h>

#include <cstring>

#include "http2/connection.h"

namespace lemark::http2 {
namespace {

// A compression flag, and the big-endian length.
constexpr size_t message_prefix_bytes = 5;
// The memory of a stream besides its buffers.
constexpr size_t stream_overhead_bytes = 1024;
constexpr size_t message_cost_bytes = 512;
constexpr auto arrival_time_resolution = std::chrono::milliseconds(10);
constexpr size_t max_paused_range_count = 256;

}  // namespace

std::span<uint8_t> Stream::append_message(size_t size) {
  if (!is_open() || final_status_ || cancel_status_) {
    thread_local Bytes discarded_message;
    discarded_message.resize(size);
    return discarded_message;
  }
  if (output_offset_ > output_.size() / 2) {
    output_.erase(output_.begin(),
                  output_.begin() + static_cast<ptrdiff_t>(std::exchange(output_offset_, 0)));
  }
  const size_t offset = output_.size();
  output_.resize(offset + message_prefix_bytes + size);
  const uint32_t length = htobe32(static_cast<uint32_t>(size));
  std::memcpy(&output_[offset + 1], &length, sizeof length);
  connection_->request_output(*this);
  update_quota();
  return std::span(output_).last(size);
}

void Stream::finish_output(Status status) {
  if (!is_open() || final_status_ || cancel_status_) return;
  final_status_ = std::move(status);
  connection_->request_output(*this);
}

void Stream::cancel_stream(Status status) {
  if (!is_open() || cancel_status_) return;
  cancel_status_ = std::move(status);
  connection_->reset_stream(*this);
}

// A status would wait behind the unsent messages, which the client may never read.
void Stream::fail_stream(Status status) {
  if (quota_ && get_unsent_bytes() == 0) return finish_output(std::move(status));
  cancel_stream(std::move(status));
}

void Stream::resume_input() {
  if (!std::exchange(is_paused_, false) || !is_open()) return;
  loop_->defer_task([self = shared_from_this()] {
    self->deliver_input();
    if (self->is_open() && self->quota_) self->connection_->throttle_input();
  });
}

bool Stream::accepts_input() const {
  return is_open() && !is_input_discarded_ && !cancel_status_ && !(quota_ && final_status_);
}

void Stream::run_handler(const auto& handler) {
  try {
    handler();
  } catch (const Error& error) {
    if (quota_) return finish_output(to_status(error));
    cancel_stream(to_status(error));
  }
}

void Stream::start_stream() {
  update_quota();
  if (accepts_input()) run_handler([this] { handle_start(); });
}

void Stream::receive_bytes(ByteView bytes) {
  unacknowledged_bytes_ += bytes.size();
  received_bytes_ += bytes.size();
  if (input_.empty()) bytes = bytes.subspan(deliver_messages(bytes));
  if (accepts_input()) input_.insert(input_.end(), bytes.begin(), bytes.end());
  deliver_input();
  if (is_open())
    connection_->has_incomplete_message_ =
        accepts_input() && !is_paused_ && received_bytes_ > delivered_bytes_;
  if (is_paused_ && accepts_input() && received_bytes_ > delivered_bytes_) record_paused_input();
}

void Stream::record_paused_input() {
  const TimePoint now = Clock::now();
  if (paused_ranges_.empty() || now - paused_ranges_.back().arrival_time >= arrival_time_resolution) {
    if (paused_ranges_.size() == max_paused_range_count) paused_ranges_.pop_front();
    paused_ranges_.push_back({.arrival_time = now});
  }
  paused_ranges_.back().end_offset = received_bytes_;
}

size_t Stream::deliver_messages(ByteView bytes) {
  size_t offset = 0;
  while (accepts_input() && (!is_paused_ || received_status_) &&
         bytes.size() - offset >= message_prefix_bytes) {
    uint32_t length = 0;
    std::memcpy(&length, &bytes[offset + 1], sizeof length);
    length = be32toh(length);
    if (bytes[offset] != 0) {
      fail_stream({StatusCode::unimplemented, "gRPC message compression is not supported"});
    } else if (length > max_message_bytes_) {
      fail_stream({StatusCode::resource_exhausted,
                   fmt::format("the message has {} bytes, and the limit is {}", length, max_message_bytes_)});
    } else if (bytes.size() - offset - message_prefix_bytes >= length) {
      connection_->input_cost_bytes_ += message_cost_bytes;
      connection_->next_upload_report_time_.reset();
      delivered_bytes_ += message_prefix_bytes + length;
      while (!paused_ranges_.empty() && paused_ranges_.front().end_offset < delivered_bytes_)
        paused_ranges_.pop_front();
      run_handler([&] { handle_message(bytes.subspan(offset + message_prefix_bytes, length)); });
      offset += message_prefix_bytes + length;
    } else {
      break;
    }
  }
  return offset;
}

void Stream::deliver_input() {
  if (!is_open()) return;
  input_offset_ += deliver_messages(ByteView(input_).subspan(input_offset_));
  if (!accepts_input()) input_offset_ = input_.size();
  if (input_offset_ > input_.size() / 2)
    input_ = to_bytes(ByteView(input_).subspan(std::exchange(input_offset_, 0)));
  update_quota();
  if (is_paused_ || !accepts_input()) return;
  connection_->acknowledge_input(*this, std::exchange(unacknowledged_bytes_, 0));
  if (!std::exchange(is_input_end_pending_, false)) return;
  if (!input_.empty()) return fail_stream({StatusCode::invalid_argument, "the last message is incomplete"});
  run_handler([this] { handle_input_end(); });
}

size_t Stream::take_output(std::span<uint8_t> destination) {
  const size_t size = std::min(destination.size(), get_unsent_bytes());
  if (size == 0) return 0;
  std::memcpy(destination.data(), &output_[output_offset_], size);
  output_offset_ += size;
  if (get_unsent_bytes() == 0) {
    output_ = Bytes();
    output_offset_ = 0;
    update_quota();
    connection_->drained_streams_.push_back(shared_from_this());
  }
  return size;
}

void Stream::update_quota() {
  const size_t byte_count = is_open() ? stream_overhead_bytes + input_.capacity() + output_.capacity() : 0;
  if (!quota_ || byte_count == charged_bytes_) return;
  const size_t previous_count = std::exchange(charged_bytes_, byte_count);
  const size_t total = quota_->buffered_bytes += byte_count - previous_count;
  if (byte_count < previous_count || total <= quota_->limits.max_buffered_bytes) return;
  fail_stream({StatusCode::resource_exhausted, fmt::format("the caller's streams buffer more than {} bytes",
                                                           quota_->limits.max_buffered_bytes)});
}

void Stream::close_stream(const Status& status) {
  if (received_status_) deliver_messages(ByteView(input_).subspan(input_offset_));
  connection_ = nullptr;
  input_ = Bytes();
  output_ = Bytes();
  input_offset_ = output_offset_ = 0;
  update_quota();
  if (deadline_timer_) loop_->cancel_task(*deadline_timer_);
  handle_close(cancel_status_.value_or(received_status_.value_or(status)));
}

void UnaryStream::handle_close(const Status& status) {
  const Callback callback = std::exchange(callback_, nullptr);
  if (!status.is_ok()) return callback(status, {});
  if (!response_) return callback({StatusCode::internal, "the call ended without a response"}, {});
  callback(status, *response_);
}

}  // namespace lemark::http2
