#pragma once

#include <nghttp2/nghttp2.h>

#include "http2/connection.h"

namespace lemark::http2 {

// Maps gRPC calls to the frames and headers of an nghttp2 session. Only Connection uses it.
struct SessionCallbacks {
  static nghttp2_session* create_session(Connection& connection);
  // Returns the ID of the new stream, or a negative error code.
  static int32_t submit_request(nghttp2_session* session, const CallHeaders& headers);
  // With a `status`, the response has no messages.
  static void submit_response(nghttp2_session* session, int32_t stream_id, const Status* status);

 private:
  static int handle_frame_start(nghttp2_session* session, const nghttp2_frame_hd* header, void* context);
  static int handle_header(nghttp2_session* session, const nghttp2_frame* frame, const uint8_t* name_bytes,
                           size_t name_size, const uint8_t* value_bytes, size_t value_size, uint8_t flags,
                           void* context);
  static int handle_data(nghttp2_session* session, uint8_t flags, int32_t stream_id, const uint8_t* bytes,
                         size_t size, void* context);
  static int handle_received_frame(nghttp2_session* session, const nghttp2_frame* frame, void* context);
  static int handle_sent_frame(nghttp2_session* session, const nghttp2_frame* frame, void* context);
  static int handle_stream_close(nghttp2_session* session, int32_t stream_id, uint32_t error_code,
                                 void* context);
  static ssize_t read_output(nghttp2_session* session, int32_t stream_id, uint8_t* buffer, size_t capacity,
                             uint32_t* flags, nghttp2_data_source* source, void* context);
};

}  // namespace lemark::http2
