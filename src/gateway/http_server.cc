#include "gateway/http_server.h"

#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <deque>
#include <thread>

#include "gateway/http_session.h"

namespace lemark {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::chrono::milliseconds accept_retry_delay{10};

std::optional<asio::ssl::context> load_tls_context(const HttpServerOptions& options) {
  if (options.certificate_path.empty()) return std::nullopt;
  asio::ssl::context context(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  try {
    context.use_certificate_chain_file(options.certificate_path.string());
    context.use_private_key_file(options.private_key_path.string(), asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    throw_error(ErrorCode::invalid_argument, "cannot load the TLS certificate {} and key {}: {}",
                options.certificate_path.string(), options.private_key_path.string(), error.what());
  }
  // Loading compares them only if their algorithms are equal.
  if (SSL_CTX_check_private_key(context.native_handle()) != 1) {
    throw_error(ErrorCode::invalid_argument, "the TLS key {} does not belong to the certificate {}",
                options.private_key_path.string(), options.certificate_path.string());
  }
  return context;
}

tcp::endpoint parse_endpoint(const HttpServerOptions& options) {
  beast::error_code error;
  const auto address = asio::ip::make_address(options.address, error);
  if (error) throw_error(ErrorCode::invalid_argument, "--address {} is not an IP address", options.address);
  if (!address.is_loopback() && options.certificate_path.empty()) {
    throw_error(ErrorCode::invalid_argument,
                "--address {} is not a loopback address, so --tls-certificate and --tls-key are required",
                options.address);
  }
  return {address, options.port};
}

}  // namespace

class HttpServer::Implementation {
 public:
  explicit Implementation(const HttpServerOptions& options)
      : tls_context_(load_tls_context(options)), io_contexts_(options.thread_count) {
    session_context_.token_digest = compute_sha256({to_byte_view(options.bearer_token)});
    session_context_.count_response = options.count_response;
    // An io_context opens its descriptors with its first timer or socket, and throws if none is free.
    for (asio::io_context& io_context : io_contexts_) const asio::steady_timer timer(io_context);
    try {
      acceptor_ = tcp::acceptor(io_contexts_.front(), parse_endpoint(options));
    } catch (const boost::system::system_error& error) {
      throw_error(ErrorCode::io_failure, "cannot listen on {} port {}: {}", options.address, options.port,
                  error.code().message());
    }
  }

  std::string get_url() const {
    std::ostringstream url;
    url << (tls_context_ ? "https://" : "http://") << acceptor_.local_endpoint();
    return url.str();
  }

  void serve_until_signal(HttpHandler handler) {
    session_context_.handler = std::move(handler);
    signals_.async_wait([this](beast::error_code /*error*/, int /*signal_number*/) {
      for (asio::io_context& io_context : io_contexts_) io_context.stop();
    });
    accept_connection();
    std::vector<std::jthread> threads;
    threads.reserve(io_contexts_.size());
    for (asio::io_context& io_context : io_contexts_) {
      threads.emplace_back([&io_context] {
        const auto work_guard = asio::make_work_guard(io_context);
        io_context.run();
      });
    }
  }

 private:
  void accept_connection() {
    asio::io_context& io_context = io_contexts_[accepted_count_++ % io_contexts_.size()];
    acceptor_.async_accept(io_context, [this](beast::error_code error, PlainStream::socket_type socket) {
      if (error) {
        // The process may be out of file descriptors until a connection closes.
        retry_timer_.expires_after(accept_retry_delay);
        retry_timer_.async_wait([this](beast::error_code /*error*/) { accept_connection(); });
        return;
      }
      socket.set_option(tcp::no_delay(true), error);
      PlainStream stream(std::move(socket));
      if (tls_context_) {
        start_session(TlsStream(std::move(stream), *tls_context_));
      } else {
        start_session(std::move(stream));
      }
      accept_connection();
    });
  }

  template <typename Stream>
  void start_session(Stream stream) {
    const auto executor = stream.get_executor();
    asio::post(executor, [session = std::make_shared<HttpSession<Stream>>(
                              std::move(stream), session_context_)] { session->start_session(); });
  }

  HttpSessionContext session_context_;
  std::optional<asio::ssl::context> tls_context_;
  std::deque<asio::io_context> io_contexts_;
  tcp::acceptor acceptor_{io_contexts_.front()};
  asio::steady_timer retry_timer_{io_contexts_.front()};
  asio::signal_set signals_{io_contexts_.front(), SIGINT, SIGTERM};
  size_t accepted_count_ = 0;
};

HttpServer::HttpServer(const HttpServerOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}

HttpServer::~HttpServer() = default;

std::string HttpServer::get_url() const { return implementation_->get_url(); }

void HttpServer::serve_until_signal(HttpHandler handler) {
  implementation_->serve_until_signal(std::move(handler));
}

}  // namespace lemark
