#include "http/page_server.h"

#include "common/error.h"
#include "transport/connection_limiter.h"
#include "transport/io_threads.h"

// These need the headers above.
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "http/request_buffer.h"

namespace lemark {
namespace {

namespace http = boost::beast::http;

constexpr size_t max_connection_count = 128;
constexpr auto request_timeout = std::chrono::seconds(10);
constexpr auto accept_retry_delay = std::chrono::milliseconds(100);

// One connection, which carries one request.
struct Exchange {
  explicit Exchange(Tcp::socket socket) : stream(std::move(socket)) {}

  boost::beast::tcp_stream stream;
  ConnectionLimiter::Key key;
  RequestBuffer buffer;
  http::request<http::empty_body> request;
  http::response<http::string_body> response;
};

}  // namespace

class PageServer::State {
 public:
  State(const std::string& address, PageTable pages)
      : pages_(std::move(pages)), acceptor_(create_acceptor(thread_.get_context(0), address)) {
    asio::post(acceptor_.get_executor(), [this] { accept_next(); });
  }
  ~State() { thread_.stop_threads(); }

 private:
  void accept_next() {
    acceptor_.async_accept([this](const SocketError& error, Tcp::socket socket) {
      if (!error) {
        read_request(std::make_shared<Exchange>(std::move(socket)));
        return accept_next();
      }
      retry_timer_.expires_after(accept_retry_delay);
      retry_timer_.async_wait([this](const SocketError& /*error*/) { accept_next(); });
    });
  }

  void read_request(const std::shared_ptr<Exchange>& exchange) {
    exchange->key = connections_.create_key(exchange->stream.socket());
    connections_.add_connection(exchange->key, [exchange] { exchange->stream.close(); });
    exchange->stream.expires_after(request_timeout);
    http::async_read(exchange->stream, exchange->buffer, exchange->request,
                     [this, exchange](const SocketError& error, size_t /*byte_count*/) {
                       write_response(exchange, error
                                                    ? Page{.body = error.message() + "\n", .status_code = 400}
                                                    : build_page(exchange->request));
                     });
  }

  Page build_page(const http::request<http::empty_body>& request) const {
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      return {.body = "only GET and HEAD are supported\n", .status_code = 405};
    }
    const std::string_view target(request.target().data(), request.target().size());
    const auto found = pages_.find(target.substr(0, target.find('?')));
    if (found == pages_.end()) return {.body = "no such path\n", .status_code = 404};
    try {
      return found->second();
    } catch (const Error& error) {
      return {.body = fmt::format("{}\n", error.what()), .status_code = 500};
    }
  }

  void write_response(const std::shared_ptr<Exchange>& exchange, Page page) {
    auto& response = exchange->response;
    response.result(page.status_code);
    response.set(http::field::content_type, std::string(page.content_type));
    response.set(http::field::cache_control, "no-store");
    response.set("X-Content-Type-Options", "nosniff");
    response.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    response.keep_alive(false);
    response.content_length(page.body.size());
    if (exchange->request.method() != http::verb::head) response.body() = std::move(page.body);
    http::async_write(exchange->stream, response,
                      [this, exchange](const SocketError& /*error*/, size_t /*size*/) {
                        connections_.remove_connection(exchange->key);
                      });
  }

  const PageTable pages_;
  IoThreads thread_{"http", 1};
  Tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_{thread_.get_context(0)};
  ConnectionLimiter connections_{max_connection_count};
};

PageServer::PageServer(const std::string& address, PageTable pages)
    : state_(std::make_unique<State>(address, std::move(pages))) {}

PageServer::~PageServer() = default;

}  // namespace lemark
