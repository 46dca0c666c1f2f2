#include "http2/server.h"

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <unistd.h>

#include "http2/address.h"

namespace lemark::http2 {
namespace {

constexpr size_t max_handshake_count = 4096;
constexpr size_t max_established_count = 32'768;
// A handshake costs as much as about 30 requests. Beyond this burst and rate, it runs at a low priority.
constexpr int max_prompt_handshake_count = 512;
constexpr auto prompt_handshake_interval = std::chrono::milliseconds(50);
constexpr int max_accepts_per_iteration = 32;
// Per iteration, so that a flood of requests does not delay the responses.
constexpr auto max_read_duration = std::chrono::milliseconds(1);
constexpr auto accept_retry_delay = std::chrono::milliseconds(50);
constexpr auto handshake_timeout = std::chrono::seconds(20);
constexpr auto keepalive_interval = std::chrono::seconds(10);
constexpr QuotaLimits unknown_key_limits{.max_connection_count = 256,
                                         .max_buffered_bytes = size_t{8} << 20,
                                         .max_input_bytes_per_second = 20'000'000};

size_t get_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace

class Server::ServerConnection final : public Connection {
 public:
  ServerConnection(Server& server, EventLoop& loop)
      : Connection(loop, *server.get_tls_context(), TlsRole::server, keepalive_interval), server_(server) {}

  void start_handshake(int descriptor, SocketTable::Key table_key) {
    table_key_ = std::move(table_key);
    replace_socket(descriptor, EPOLLIN);
    set_timer(handshake_timeout, [this] { close_connection("the TLS handshake timed out"); });
  }

 private:
  void handle_handshake() override {
    client_key_ = tls_.get_party_key();
    if (client_key_ && !tls_.get_peer_key()) session_expiry_time_ = Clock::now() + tls_.get_peer_lifetime();
    assign_quota();
    loop_index_ = server_.established_count_++ % server_.loops_.size();
    move_to_loop(server_.loops_[loop_index_]);
  }

  // A session certificate stands for its issuer only until it expires, also in calls that are open then.
  void handle_session_start() override {
    if (!session_expiry_time_) return;
    expiry_timer_ = loop_->schedule_task(*session_expiry_time_, [weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->close_connection("the session certificate has expired");
    });
  }

  std::shared_ptr<Stream> accept_call(const CallHeaders& headers) override {
    // Governance may have added or removed the key since the handshake.
    assign_quota();
    return server_.options_.accept_call({headers, client_key_, *loop_, loop_index_});
  }

  void handle_close() override {
    loop_->cancel_task(expiry_timer_);
    table_->remove_socket(table_key_);
  }

  void assign_quota() {
    std::shared_ptr<Quota> quota = client_key_ ? server_.options_.find_quota(*client_key_) : nullptr;
    if (!quota) quota = server_.unknown_key_quota_;
    if (quota == quota_) return;
    quota_ = std::move(quota);
    std::exchange(table_, &server_.established_sockets_)->remove_socket(table_key_);
    table_key_ = table_->add_socket(fmt::to_string(fmt::ptr(quota_.get())),
                                    quota_->limits.max_connection_count, descriptor_);
  }

  Server& server_;
  SocketTable* table_ = &server_.handshaking_sockets_;
  SocketTable::Key table_key_;
  std::optional<PublicKey> client_key_;
  std::optional<TimePoint> session_expiry_time_;  // Set if the client has a session certificate.
  EventLoop::TimerId expiry_timer_;
  size_t loop_index_ = 0;
};

// Runs on the first handshake loop.
class Server::Listener final : public SocketHandler {
 public:
  Listener(Server& server, int descriptor) : server_(server), descriptor_(descriptor) {}
  ~Listener() override { close(descriptor_); }

 private:
  void handle_events(uint32_t /*events*/) override {
    for (int count = 0; count < max_accepts_per_iteration; ++count) {
      // Sockets that wait for a busy loop, or that it has yet to close, also use descriptors.
      if (*queued_count_ >= 2 * max_accepts_per_iteration)
        return pause_accepting(std::chrono::milliseconds(1));
      IpAddress address;
      const int descriptor =
          accept4(descriptor_, address.get_pointer(), &address.size, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (descriptor < 0)
        return errno == EAGAIN || errno == ECONNABORTED ? void() : pause_accepting(accept_retry_delay);
      EventLoop& loop = select_handshake_loop();
      ++*queued_count_;
      loop.post_task(
          [&server = server_, &loop, descriptor, queued_count = queued_count_,
           key = server_.handshaking_sockets_.add_socket(address.format_host(), SIZE_MAX, descriptor)] {
            --*queued_count;
            std::make_shared<ServerConnection>(server, loop)->start_handshake(descriptor, key);
          });
    }
  }

  EventLoop& select_handshake_loop() {
    const TimePoint now = Clock::now();
    const TimePoint start_time =
        std::max(budget_time_, now - prompt_handshake_interval * max_prompt_handshake_count);
    const bool is_prompt = start_time < now;
    if (is_prompt) budget_time_ = start_time + prompt_handshake_interval;
    std::deque<EventLoop>& loops = is_prompt ? server_.handshake_loops_ : server_.background_handshake_loops_;
    return loops[accepted_count_++ % loops.size()];
  }

  void pause_accepting(Clock::duration duration) {
    EventLoop& loop = server_.handshake_loops_.front();
    loop.set_socket_events(descriptor_, 0);
    loop.schedule_task(Clock::now() + duration,
                       [this, &loop] { loop.set_socket_events(descriptor_, EPOLLIN); });
  }

  Server& server_;
  const int descriptor_;
  const std::shared_ptr<std::atomic<int>> queued_count_ = std::make_shared<std::atomic<int>>(0);
  size_t accepted_count_ = 0;
  TimePoint budget_time_ = TimePoint::min();  // The prompt handshakes have used the budget until then.
};

Server::Server(ServerOptions options, const TlsIdentity& identity)
    : options_(std::move(options)),
      unknown_key_quota_(std::make_shared<Quota>(unknown_key_limits)),
      tls_context_(create_server_context(identity)),
      handshaking_sockets_(std::min(max_handshake_count, get_descriptor_limit() / 4)),
      established_sockets_(std::min(max_established_count, get_descriptor_limit() / 2)) {
  const auto throw_listen_error = [this](std::string_view reason) {
    throw_error(ErrorCode::io_failure, "cannot listen on {}: {}", options_.listen_address, reason);
  };
  auto addresses =
      capture_error([this] { return resolve_address(options_.listen_address, /*may_block=*/true); });
  if (const auto* error = std::get_if<Error>(&addresses)) throw_listen_error(error->what());
  std::map<std::string, std::pair<int, std::shared_ptr<Listener>>> listeners;
  for (IpAddress& address : std::get<0>(addresses)) {
    if (listeners.contains(address.format_host())) continue;
    const int descriptor = address.create_socket();
    if (descriptor < 0 && errno == EAFNOSUPPORT) continue;
    auto listener = std::make_shared<Listener>(*this, descriptor);
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
    if (bind(descriptor, address.get_pointer(), address.size) != 0 || listen(descriptor, SOMAXCONN) != 0) {
      // A name such as localhost can have an IPv6 address that the host lacks.
      if (errno == EADDRNOTAVAIL) continue;
      throw_listen_error(std::generic_category().message(errno));
    }
    getsockname(descriptor, address.get_pointer(), &address.size);
    // Both families have the port at the same offset.
    port_ = ntohs(reinterpret_cast<sockaddr_in*>(address.get_pointer())->sin_port);
    listeners[address.format_host()] = {descriptor, std::move(listener)};
  }
  if (listeners.empty()) throw_listen_error("it is not an address of this host");
  for (size_t index = 0; index < options_.thread_count; ++index) {
    loops_.emplace_back("rpc", ThreadClass::relay, options_.max_poll_interval, max_read_duration);
    handshake_loops_.emplace_back("handshake", ThreadClass::computation);
    background_handshake_loops_.emplace_back("handshake", ThreadClass::background);
  }
  handshake_loops_.front().post_task([this, listeners = std::move(listeners)] {
    for (const auto& [host, entry] : listeners)
      handshake_loops_.front().add_socket(entry.first, EPOLLIN, entry.second);
  });
}

// Each loop posts only to later ones.
Server::~Server() {
  for (EventLoop& loop : handshake_loops_) loop.stop_loop();
  for (EventLoop& loop : background_handshake_loops_) loop.stop_loop();
  for (EventLoop& loop : loops_) loop.stop_loop();
}

void Server::replace_identity(const TlsIdentity& identity) {
  TlsContext context = create_server_context(identity);
  const std::scoped_lock lock(mutex_);
  tls_context_ = std::move(context);
}

TlsContext Server::get_tls_context() {
  const std::scoped_lock lock(mutex_);
  return tls_context_;
}

}  // namespace lemark::http2
