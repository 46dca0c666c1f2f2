#include "http2/session_callbacks.h"

#include <charconv>

namespace lemark::http2 {
namespace {

constexpr std::string_view configuration_number_header = "lemark-configuration";
constexpr uint32_t max_streams_per_connection = 4096;
constexpr uint32_t stream_window_bytes = 2 << 20;
// The streams' windows and the quota bound the memory, so a paused stream never blocks the others.
constexpr int32_t connection_window_bytes = 1 << 30;
// As many input bytes as take the same CPU time.
constexpr size_t frame_cost_bytes = 512;
constexpr size_t header_cost_bytes = 64;
constexpr size_t call_cost_bytes = 8192;
// A client resets each call that reaches its deadline, and beyond nghttp2's default of 33 a second it would
// lose its connection. The quota slows a flood of calls, reset or not, before it reaches this rate.
constexpr uint64_t max_resets_per_second = 1'000'000;

// nghttp2 copies both strings.
nghttp2_nv create_header(std::string_view name, std::string_view value) {
  return {const_cast<uint8_t*>(to_byte_view(name).data()), const_cast<uint8_t*>(to_byte_view(value).data()),
          name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

std::optional<uint64_t> parse_number(std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

// grpc-timeout has at most 8 digits, and a unit.
std::string format_timeout(TimePoint deadline) {
  constexpr int64_t max_count = 99'999'999;
  const int64_t count =
      std::max<int64_t>(1, std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()).count());
  return count <= max_count ? fmt::format("{}m", count)
                            : fmt::format("{}S", std::min(count / 1000 + 1, max_count));
}

// A malformed timeout, or one of more than a year, sets no deadline.
std::optional<TimePoint> parse_timeout(std::string_view text) {
  constexpr std::string_view units = "HMSmun";
  constexpr std::array unit_seconds = {3600.0, 60.0, 1.0, 1e-3, 1e-6, 1e-9};
  const std::optional<uint64_t> count = parse_number(text.substr(0, text.size() - 1));
  const size_t unit_index = count ? units.find(text.back()) : std::string_view::npos;
  if (unit_index == std::string_view::npos) return std::nullopt;
  const std::chrono::duration<double> timeout(static_cast<double>(*count) * unit_seconds[unit_index]);
  if (timeout > std::chrono::years(1)) return std::nullopt;
  return Clock::now() + std::chrono::ceil<Clock::duration>(timeout);
}

// Passes the response headers, and then the trailers of `status`, to `submit_headers`.
void encode_response_headers(const Status& status, const auto& submit_headers) {
  const std::string code = std::to_string(static_cast<int>(status.code));
  const std::string message = encode_status_message(status.message);
  std::array<nghttp2_nv, 5> headers = {create_header(":status", "200"),
                                       create_header("content-type", "application/grpc"),
                                       create_header("grpc-status", code)};
  size_t count = 3;
  if (!message.empty()) headers[count++] = create_header("grpc-message", message);
  // A compressed message gets this code, and gRPC requires the list of encodings with it.
  if (status.code == StatusCode::unimplemented)
    headers[count++] = create_header("grpc-accept-encoding", "identity");
  submit_headers(std::span(headers).first(count));
}
constexpr size_t response_header_count = 2;

Connection& to_connection(void* context) { return *static_cast<Connection*>(context); }

bool is_stream_end(const nghttp2_frame& frame) {
  return (frame.hd.type == NGHTTP2_DATA || frame.hd.type == NGHTTP2_HEADERS) &&
         (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
}

bool is_request(const nghttp2_frame& frame) {
  return frame.hd.type == NGHTTP2_HEADERS && frame.headers.cat == NGHTTP2_HCAT_REQUEST;
}

}  // namespace

nghttp2_session* SessionCallbacks::create_session(Connection& connection) {
  nghttp2_session_callbacks* callbacks = nullptr;
  nghttp2_option* options = nullptr;
  LEMARK_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0 && nghttp2_option_new(&options) == 0,
               "out of memory");
  nghttp2_session_callbacks_set_on_begin_frame_callback(callbacks, handle_frame_start);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, handle_header);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, handle_data);
  nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, handle_received_frame);
  nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, handle_sent_frame);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, handle_stream_close);
  nghttp2_option_set_no_auto_window_update(options, 1);
  nghttp2_option_set_no_closed_streams(options, 1);
  nghttp2_option_set_stream_reset_rate_limit(options, max_resets_per_second, max_resets_per_second);
  nghttp2_session* session = nullptr;
  const bool is_server = connection.quota_ != nullptr;
  const int result = (is_server ? nghttp2_session_server_new2 : nghttp2_session_client_new2)(
      &session, callbacks, &connection, options);
  LEMARK_CHECK(result == 0, "nghttp2: {}", nghttp2_strerror(result));
  nghttp2_session_callbacks_del(callbacks);
  nghttp2_option_del(options);
  using Setting = nghttp2_settings_entry;
  const std::array settings = {
      Setting{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, stream_window_bytes},
      is_server ? Setting{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, max_streams_per_connection}
                : Setting{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}};
  nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, connection_window_bytes);
  return session;
}

int32_t SessionCallbacks::submit_request(nghttp2_session* session, const CallHeaders& headers) {
  const std::string timeout = headers.deadline ? format_timeout(*headers.deadline) : "";
  const std::string configuration_number = std::to_string(headers.configuration_number);
  std::vector fields = {
      create_header(":method", "POST"),     create_header(":scheme", "https"),
      create_header(":path", headers.path), create_header(":authority", tls_server_name),
      create_header("te", "trailers"),      create_header("content-type", "application/grpc")};
  if (headers.deadline) fields.push_back(create_header("grpc-timeout", timeout));
  if (headers.configuration_number > 0)
    fields.push_back(create_header(configuration_number_header, configuration_number));
  const nghttp2_data_provider provider{.read_callback = read_output};
  return nghttp2_submit_request(session, nullptr, fields.data(), fields.size(), &provider, nullptr);
}

void SessionCallbacks::submit_response(nghttp2_session* session, int32_t stream_id, const Status* status) {
  const nghttp2_data_provider provider{.read_callback = read_output};
  encode_response_headers(status != nullptr ? *status : Status(), [&](std::span<const nghttp2_nv> headers) {
    nghttp2_submit_response(session, stream_id, headers.data(),
                            status != nullptr ? headers.size() : response_header_count,
                            status != nullptr ? nullptr : &provider);
  });
}

int SessionCallbacks::handle_frame_start(nghttp2_session* /*session*/, const nghttp2_frame_hd* header,
                                         void* context) {
  Connection& connection = to_connection(context);
  connection.input_cost_bytes_ += header->type == NGHTTP2_HEADERS ? call_cost_bytes : frame_cost_bytes;
  if (header->type == NGHTTP2_HEADERS) connection.incoming_headers_ = {};
  return 0;
}

int SessionCallbacks::handle_header(nghttp2_session* /*session*/, const nghttp2_frame* frame,
                                    const uint8_t* name_bytes, size_t name_size, const uint8_t* value_bytes,
                                    size_t value_size, uint8_t /*flags*/, void* context) {
  Connection& connection = to_connection(context);
  const std::string_view name = to_string_view({name_bytes, name_size});
  const std::string_view value = to_string_view({value_bytes, value_size});
  // HPACK can expand one byte of input to a whole header.
  connection.input_cost_bytes_ += header_cost_bytes + name_size + value_size;
  if (is_request(*frame)) {
    CallHeaders& headers = connection.incoming_headers_;
    if (name == ":path") headers.path = value;
    if (name == "content-type") headers.has_grpc_content_type = value.starts_with("application/grpc");
    if (name == "grpc-timeout") headers.deadline = parse_timeout(value);
    if (name == configuration_number_header) headers.configuration_number = parse_number(value).value_or(0);
    return 0;
  }
  Stream* stream = connection.find_stream(frame->hd.stream_id);
  if (stream == nullptr || connection.quota_ || !is_stream_end(*frame)) return 0;
  std::optional<Status>& status = stream->received_status_;
  if (!status) status = {StatusCode::internal};
  if (name == "grpc-message") status->message = decode_status_message(value);
  if (name == "grpc-status") {
    status->code =
        static_cast<StatusCode>(std::min<uint64_t>(parse_number(value).value_or(UINT8_MAX), UINT8_MAX));
  }
  return 0;
}

int SessionCallbacks::handle_data(nghttp2_session* session, uint8_t /*flags*/, int32_t stream_id,
                                  const uint8_t* bytes, size_t size, void* context) {
  nghttp2_session_consume_connection(session, size);
  if (Stream* stream = to_connection(context).find_stream(stream_id)) stream->receive_bytes({bytes, size});
  return 0;
}

int SessionCallbacks::handle_received_frame(nghttp2_session* session, const nghttp2_frame* frame,
                                            void* context) {
  Connection& connection = to_connection(context);
  const int32_t stream_id = frame->hd.stream_id;
  if (is_request(*frame) && connection.incoming_headers_.has_grpc_content_type) {
    connection.receive_call(stream_id);
  } else if (is_request(*frame)) {
    // Every gRPC error has status 200, which any other client, such as a health check, takes for success.
    const nghttp2_nv status = create_header(":status", "415");
    nghttp2_submit_response(session, stream_id, &status, 1, nullptr);
  }
  if (frame->hd.type == NGHTTP2_WINDOW_UPDATE && stream_id == 0 &&
      frame->window_update.window_size_increment == upload_report_increment)
    connection.upload_progress_.record_report(Clock::now());
  Stream* stream = is_stream_end(*frame) ? connection.find_stream(stream_id) : nullptr;
  if (stream == nullptr) return 0;
  if (connection.quota_) {
    stream->is_input_end_pending_ = true;
    stream->deliver_input();
  } else if (nghttp2_session_get_stream_local_close(session, stream_id) == 0) {
    nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, stream_id, NGHTTP2_NO_ERROR);
  }
  return 0;
}

// A call ends with its status, even if the client is still sending.
int SessionCallbacks::handle_sent_frame(nghttp2_session* session, const nghttp2_frame* frame, void* context) {
  if (is_stream_end(*frame) && to_connection(context).quota_ &&
      nghttp2_session_get_stream_remote_close(session, frame->hd.stream_id) == 0) {
    nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, frame->hd.stream_id, NGHTTP2_NO_ERROR);
  }
  return 0;
}

int SessionCallbacks::handle_stream_close(nghttp2_session* /*session*/, int32_t stream_id,
                                          uint32_t error_code, void* context) {
  Connection& connection = to_connection(context);
  const Stream* stream = connection.find_stream(stream_id);
  if (stream == nullptr) return 0;
  Status status;
  if (connection.quota_ && stream->final_status_ && error_code == NGHTTP2_NO_ERROR) {
    status = *stream->final_status_;
  } else if (!stream->received_status_) {
    status = {
        error_code == NGHTTP2_ENHANCE_YOUR_CALM ? StatusCode::resource_exhausted : StatusCode::unavailable,
        fmt::format("the stream was reset with {}", nghttp2_http2_strerror(error_code))};
  }
  connection.remove_stream(stream_id, status);
  return 0;
}

ssize_t SessionCallbacks::read_output(nghttp2_session* session, int32_t stream_id, uint8_t* buffer,
                                      size_t capacity, uint32_t* flags, nghttp2_data_source* /*source*/,
                                      void* context) {
  Stream* stream = to_connection(context).find_stream(stream_id);
  if (stream == nullptr || stream->cancel_status_) return NGHTTP2_ERR_DEFERRED;
  const auto size = static_cast<ssize_t>(stream->take_output({buffer, capacity}));
  if (stream->get_unsent_bytes() > 0 || !stream->final_status_)
    return size > 0 ? size : ssize_t{NGHTTP2_ERR_DEFERRED};
  *flags |= NGHTTP2_DATA_FLAG_EOF;
  if (stream->quota_) {
    *flags |= NGHTTP2_DATA_FLAG_NO_END_STREAM;
    encode_response_headers(*stream->final_status_, [&](std::span<const nghttp2_nv> headers) {
      nghttp2_submit_trailer(session, stream_id, &headers[response_header_count],
                             headers.size() - response_header_count);
    });
  }
  return size;
}

}  // namespace lemark::http2
