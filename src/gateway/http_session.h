#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include <atomic>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <optional>

#include "common/error.h"
#include "gateway/connection_table.h"
#include "gateway/http_message.h"
#include "gateway/token_file.h"
#include "http/request_buffer.h"

namespace lemark {

namespace beast = boost::beast;

constexpr size_t max_request_body_bytes = size_t{16} << 20;
constexpr size_t max_total_body_bytes = size_t{256} << 20;
constexpr std::chrono::seconds socket_timeout{60};
constexpr std::chrono::seconds drain_timeout{2};

// What the sessions of one server share.
struct HttpSessionContext {
  HttpHandler handler;
  TokenFile tokens;
  std::function<void(HttpStatus)> count_response;
  ConnectionTable connections;
  std::atomic<size_t> total_body_bytes = 0;
};

// An io_context has one thread, so its sessions need no strand.
using PlainStream = beast::basic_stream<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;
using TlsStream = beast::ssl_stream<PlainStream>;

// One connection, which handles one request at a time.
template <typename Stream>
class HttpSession : public std::enable_shared_from_this<HttpSession<Stream>> {
 public:
  HttpSession(Stream stream, HttpSessionContext& context) : stream_(std::move(stream)), context_(context) {}
  HttpSession(const HttpSession&) = delete;
  HttpSession& operator=(const HttpSession&) = delete;
  ~HttpSession() {
    context_.total_body_bytes -= reserved_bytes_;
    context_.connections.remove_connection(id_);
  }

  void start_session() {
    auto& plain_stream = beast::get_lowest_layer(stream_);
    beast::error_code error;
    const auto peer = plain_stream.socket().remote_endpoint(error);
    if (error) return;
    // A socket of IPv6 reports an IPv4 peer as a mapped address, for which is_loopback is false.
    namespace ip = boost::asio::ip;
    const bool is_mapped = peer.address().is_v6() && peer.address().to_v6().is_v4_mapped();
    const ip::address address =
        is_mapped ? ip::make_address_v4(ip::v4_mapped, peer.address().to_v6()) : peer.address();
    id_ = context_.connections.add_connection(
        address, [session = this->weak_from_this(), executor = stream_.get_executor()] {
          boost::asio::post(executor, [session] {
            if (const auto self = session.lock()) beast::get_lowest_layer(self->stream_).close();
          });
        });
    plain_stream.expires_after(socket_timeout);
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      stream_.async_handshake(boost::asio::ssl::stream_base::server, bind_step(&HttpSession::read_header));
    } else {
      read_header({});
    }
  }

 private:
  auto bind_step(void (HttpSession::*step)(beast::error_code)) {
    return [self = this->shared_from_this(), step](beast::error_code error, auto... /*byte_count*/) {
      ((*self).*step)(error);
    };
  }

  void read_header(beast::error_code error) {
    if (error) return;
    parser_.emplace();
    parser_->body_limit(max_request_body_bytes);
    buffer_.start_header();
    beast::http::async_read_header(stream_, buffer_, *parser_, bind_step(&HttpSession::check_header));
  }

  void check_header(beast::error_code error) {
    if (error) return refuse_unreadable_request(error);
    if (is_public_request()) return call_handler(TokenScopes().set(static_cast<size_t>(TokenScope::metrics)));
    const TokenScopes scopes = find_token_scopes();
    if (scopes.none()) return refuse_token();
    const bool may_submit = scopes[static_cast<size_t>(TokenScope::submit)];
    has_presented_token_ =
        has_presented_token_ || context_.connections.authenticate_connection(id_, may_submit);
    if (!has_presented_token_)
      return refuse_request(HttpStatus::too_many_requests, "the gateway is at its limit of connections");
    // No route of another scope has a body, so such a token cannot use the memory that payments need.
    if (parser_->is_done() || !may_submit) return call_handler(scopes);
    reserved_bytes_ = parser_->content_length().value_or(max_request_body_bytes);
    if ((context_.total_body_bytes += reserved_bytes_) > max_total_body_bytes) {
      return refuse_request(HttpStatus::too_many_requests,
                            fmt::format("the requests in progress exceed {} bytes", max_total_body_bytes));
    }
    if (!beast::iequals(parser_->get()[beast::http::field::expect], "100-continue")) return read_body({});
    response_ = {beast::http::status::continue_, parser_->get().version()};
    beast::http::async_write(stream_, response_, bind_step(&HttpSession::read_body));
  }

  std::string get_target() const { return remove_target_origin(std::string(parser_->get().target())); }

  bool is_public_request() const {
    // A proxy on this host connects from a loopback address, wherever its caller is.
    const bool is_forwarded = parser_->get().count("Forwarded") + parser_->get().count("X-Forwarded-For") > 0;
    const std::string target = get_target();
    return parser_->is_done() && (target == health_target ||
                                  (target == metrics_target && id_.first.is_loopback() && !is_forwarded));
  }

  TokenScopes find_token_scopes() const {
    constexpr beast::string_view scheme = "Bearer ";
    const beast::string_view value = parser_->get()[beast::http::field::authorization];
    if (!beast::iequals(value.substr(0, scheme.size()), scheme)) return {};
    return context_.tokens.find_scopes(std::string_view(value.data(), value.size()).substr(scheme.size()));
  }

  void read_body(beast::error_code error) {
    if (error) return;
    buffer_.start_body();
    beast::http::async_read(stream_, buffer_, *parser_, bind_step(&HttpSession::handle_request));
  }

  // The token file can have changed while the body was arriving.
  void handle_request(beast::error_code error) {
    if (error) return refuse_unreadable_request(error);
    const TokenScopes scopes = find_token_scopes();
    scopes.none() ? refuse_token() : call_handler(scopes);
  }

  void call_handler(TokenScopes scopes) {
    auto& message = parser_->get();
    const beast::string_view content_type = message[beast::http::field::content_type];
    std::string media_type =
        absl::AsciiStrToLower(std::string(content_type.substr(0, content_type.find(';'))));
    absl::StripAsciiWhitespace(&media_type);
    const auto respond = [self = this->shared_from_this(),
                          executor = stream_.get_executor()](std::function<HttpResponse()> build_response) {
      boost::asio::post(executor, [self, build_response = std::move(build_response)] {
        self->run_or_report_error([&] { self->write_response(build_response(), self->can_keep_alive()); });
      });
    };
    run_or_report_error([&] {
      context_.handler(
          {get_routed_method(), get_target(), std::move(media_type), std::move(message.body()), scopes},
          respond);
    });
  }

  // An unread body would pass for the next request.
  bool can_keep_alive() const { return parser_->is_done() && parser_->keep_alive(); }

  // HEAD is GET without the body. OPTIONS is the default method of HAProxy's health check.
  std::string get_routed_method() const {
    const auto& message = parser_->get();
    const bool is_get = message.method() == beast::http::verb::head ||
                        (message.method() == beast::http::verb::options && get_target() == health_target);
    return is_get ? "GET" : std::string(message.method_string());
  }

  template <typename Function>
  void run_or_report_error(const Function& function) {
    try {
      function();
    } catch (const std::exception& exception) {
      write_response(make_error_response(exception), can_keep_alive());
    }
  }

  void refuse_unreadable_request(beast::error_code error) {
    const beast::error_code end_of_stream = beast::http::error::end_of_stream;
    if (error == beast::http::error::body_limit) {
      refuse_request(HttpStatus::content_too_large,
                     fmt::format("the body exceeds {} bytes; use `lemark submit`", max_request_body_bytes));
    } else if (error == beast::http::error::buffer_overflow) {
      refuse_request(HttpStatus::bad_request,
                     fmt::format("a header exceeds {} bytes", max_http_header_bytes));
    } else if (error != end_of_stream && error.category() == end_of_stream.category()) {
      refuse_request(HttpStatus::bad_request, "malformed HTTP request: " + error.message());
    }
  }

  void refuse_token() {
    refuse_request(HttpStatus::unauthorized,
                   "the header \"Authorization: Bearer TOKEN\" is missing or wrong");
  }

  void refuse_request(HttpStatus status, std::string_view message) {
    write_response(make_error_response(status, message), false);
  }

  void write_response(HttpResponse response, bool keep_alive) {
    using beast::http::field;
    context_.count_response(response.status);
    response_ = {static_cast<beast::http::status>(response.status), parser_->get().version(),
                 std::move(response.body)};
    response_.set(field::content_type, response.content_type);
    response_.set(field::cache_control, "no-store");
    response_.set("X-Content-Type-Options", "nosniff");
    if (response.status == HttpStatus::unauthorized) response_.set(field::www_authenticate, "Bearer");
    if (response.status == HttpStatus::too_many_requests || response.status == HttpStatus::unavailable) {
      response_.set(field::retry_after, "1");
    }
    response_.keep_alive(keep_alive);
    response_.prepare_payload();
    if (parser_->get().method() == beast::http::verb::head) response_.body().clear();
    beast::get_lowest_layer(stream_).expires_after(socket_timeout);
    beast::http::async_write(stream_, response_, bind_step(&HttpSession::finish_response));
  }

  void finish_response(beast::error_code error) {
    context_.total_body_bytes -= std::exchange(reserved_bytes_, 0);
    response_.body() = std::string();
    auto& plain_stream = beast::get_lowest_layer(stream_);
    if (response_.keep_alive()) {
      plain_stream.expires_after(socket_timeout);
      return read_header(error);
    }
    plain_stream.expires_after(drain_timeout);
    plain_stream.socket().shutdown(boost::asio::socket_base::shutdown_send, error);
    drain_input(error);
  }

  // Closing a socket with unread input resets it, and the peer could lose the response.
  void drain_input(beast::error_code error) {
    if (error) return;
    buffer_.clear();
    beast::get_lowest_layer(stream_).async_read_some(buffer_.prepare(UINT16_MAX),
                                                     bind_step(&HttpSession::drain_input));
  }

  Stream stream_;
  HttpSessionContext& context_;
  ConnectionTable::ConnectionId id_;
  bool has_presented_token_ = false;
  size_t reserved_bytes_ = 0;
  RequestBuffer buffer_;
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  beast::http::response<beast::http::string_body> response_;
};

}  // namespace lemark
