#pragma once

#include <algorithm>
#include <boost/beast/core/flat_buffer.hpp>

namespace lemark {

constexpr size_t max_http_header_bytes = size_t{8} << 10;

// The input buffer of an HTTP connection. Beast 1.74 applies its header limit only to bytes that it has not
// parsed, so a header that arrives line by line has none. Beyond the limits of this buffer, a read fails with
// http::error::buffer_overflow.
class RequestBuffer : public boost::beast::flat_buffer {
 public:
  RequestBuffer() : boost::beast::flat_buffer(max_unparsed_bytes) {}

  void start_header() { remaining_bytes_ = max_http_header_bytes; }
  // The parser limits the body.
  void start_body() { remaining_bytes_ = SIZE_MAX; }

  // These two belong to the DynamicBuffer concept.
  size_t max_size() const { return size() + std::min(remaining_bytes_, max_unparsed_bytes - size()); }
  void commit(size_t byte_count) {
    remaining_bytes_ -= std::min(byte_count, remaining_bytes_);
    boost::beast::flat_buffer::commit(byte_count);
  }

 private:
  // It also limits a chunk's header, and the trailers.
  static constexpr size_t max_unparsed_bytes = size_t{64} << 10;

  size_t remaining_bytes_ = max_http_header_bytes;
};

}  // namespace lemark
