#include "gateway/http_server.h"

#include <spdlog/spdlog.h>

#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <thread>

#include "common/file.h"
#include "gateway/http_session.h"

namespace lemark {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::chrono::milliseconds accept_retry_delay{10};
constexpr std::chrono::seconds tls_reload_interval{1};
constexpr std::chrono::milliseconds token_reload_interval{250};
constexpr size_t max_tls_file_bytes = size_t{1} << 20;

// The certificate and key of new connections. Tools such as certbot renew both files while the server runs.
class TlsFiles {
 public:
  explicit TlsFiles(const HttpServerOptions& options)
      : certificate_path_(options.certificate_path),
        key_path_(options.private_key_path),
        contents_(read_files()),
        context_(create_context(/*may_prompt=*/true)) {}

  // A connection keeps what it needs of the result.
  asio::ssl::context& get_context() { return context_; }

  // Keeps the previous files while the new ones are unusable, as between the writes of the two.
  void reload_files() {
    // A pipe can be read only once.
    if (std::error_code error; is_fifo(certificate_path_, error) || is_fifo(key_path_, error)) return;
    const std::string failure = describe_failure([this] {
      auto contents = read_files();
      if (contents == contents_) return;
      contents_ = std::move(contents);
      context_ = create_context(/*may_prompt=*/false);
      spdlog::info("loaded the changed TLS certificate {}", certificate_path_.string());
    });
    if (std::exchange(last_failure_, failure) != failure && !failure.empty())
      spdlog::warn("{}; the previous certificate stays in use", failure);
  }

 private:
  std::pair<std::string, std::string> read_files() const {
    return {read_text_file(certificate_path_, max_tls_file_bytes),
            read_text_file(key_path_, max_tls_file_bytes)};
  }

  asio::ssl::context create_context(bool may_prompt) const {
    asio::ssl::context context(asio::ssl::context::tls_server);
    SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
    // A prompt for the passphrase of a renewed key would block an HTTP thread.
    if (!may_prompt)
      SSL_CTX_set_default_passwd_cb(context.native_handle(), [](char*, int, int, void*) { return -1; });
    try {
      context.use_certificate_chain(asio::buffer(contents_.first));
      context.use_private_key(asio::buffer(contents_.second), asio::ssl::context::pem);
    } catch (const boost::system::system_error& error) {
      throw_error(ErrorCode::invalid_argument, "cannot load the TLS certificate {} and key {}: {}",
                  certificate_path_.string(), key_path_.string(), error.what());
    }
    // Loading compares them only if their algorithms are equal.
    if (SSL_CTX_check_private_key(context.native_handle()) != 1) {
      ERR_clear_error();
      throw_error(ErrorCode::invalid_argument, "the TLS key {} does not belong to the certificate {}",
                  key_path_.string(), certificate_path_.string());
    }
    return context;
  }

  std::filesystem::path certificate_path_;
  std::filesystem::path key_path_;
  std::pair<std::string, std::string> contents_;  // Of the last attempt.
  asio::ssl::context context_;
  std::string last_failure_;
};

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
      : session_context_{.tokens = TokenFile(options.token_path)}, io_contexts_(options.thread_count) {
    if (!options.certificate_path.empty()) tls_files_.emplace(options);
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
    url << (tls_files_ ? "https://" : "http://") << acceptor_.local_endpoint();
    return url.str();
  }

  void serve_until_signal(HttpHandler handler) {
    session_context_.handler = std::move(handler);
    signals_.async_wait([this](beast::error_code /*error*/, int /*signal_number*/) {
      for (asio::io_context& io_context : io_contexts_) io_context.stop();
    });
    accept_connection();
    if (tls_files_) schedule_tls_reload();
    const std::jthread token_thread([this](const std::stop_token& stop_token) { reload_tokens(stop_token); });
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
  void reload_tokens(const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    while (!stop_condition.wait_for(lock, stop_token, token_reload_interval,
                                    [&] { return stop_token.stop_requested(); }))
      session_context_.tokens.reload_tokens();
  }

  void schedule_tls_reload() {
    reload_timer_.expires_after(tls_reload_interval);
    reload_timer_.async_wait([this](beast::error_code /*error*/) {
      tls_files_->reload_files();
      schedule_tls_reload();
    });
  }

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
      if (tls_files_) {
        start_session(TlsStream(std::move(stream), tls_files_->get_context()));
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
  std::optional<TlsFiles> tls_files_;  // Only the thread of the first io_context uses it.
  std::deque<asio::io_context> io_contexts_;
  tcp::acceptor acceptor_{io_contexts_.front()};
  asio::steady_timer retry_timer_{io_contexts_.front()};
  asio::steady_timer reload_timer_{io_contexts_.front()};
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
