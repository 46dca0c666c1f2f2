#include <thread>

#include "address_policy.h"
#include "common/codec.h"
#include "positions.h"
#include "server/process.h"
#include "transport/connection.h"
#include "transport/hello.h"
#include "transport/socket_address.h"
#include "wire/messages.h"

namespace lemark::adversary {
namespace {

constexpr std::array<std::string_view, 5> fault_names = {"drop", "delay", "duplicate", "corrupt", "replay"};
constexpr auto connection_attempt_interval = std::chrono::milliseconds(100);
constexpr auto max_delay = std::chrono::milliseconds(500);

// Blocking sockets, with one thread per direction. It lives until the process ends.
class NetworkAttack {
 public:
  NetworkAttack(const Configuration& genesis, uint64_t seed, uint64_t fault_interval)
      : genesis_(genesis), random_(seed), fault_interval_(fault_interval) {}

  // Returns the proxy's address.
  std::string start_proxy(const ReplicaRecord& replica) {
    const std::string address = fmt::format("127.0.0.1:{}", find_free_ports(1).front());
    std::thread([this, &replica, acceptor = create_acceptor(context_, address)]() mutable {
      while (true) accept_connection(acceptor, replica);
    }).detach();
    return address;
  }

  // Connects with a key that no configuration has, and replays the start of a genuine connection.
  void attempt_unauthorized_connections() {
    const ReplicaRecord& target = genesis_.replicas[draw_number() % genesis_.replicas.size()];
    SocketError error;
    Tcp::socket socket = connect_socket(target, error);
    if (const Bytes handshake = copy_under_lock(recorded_handshake_); !error && !handshake.empty()) {
      asio::write(socket, asio::buffer(handshake), error);
      count_attempt("replay_handshake");
    }

    asio::ssl::context tls_context =
        create_tls_context(SigningKey(compute_sha256({encode_fields(draw_number())})));
    asio::ssl::stream<Tcp::socket> stream(connect_socket(target, error), tls_context);
    if (!error) stream.handshake(asio::ssl::stream_base::client, error);
    if (error) return;
    const Hello hello{.origin = genesis_.origin, .sender = target.id == 0 ? ReplicaId{1} : ReplicaId{0}};
    asio::write(stream,
                asio::buffer(encode_fields(encode_fields(hello), encode_envelope({{}, Heartbeat{}}).head)),
                error);
    count_attempt("unknown_key");
    // The replica closes the connection once it has read the hello, or else at its timeout.
    std::string answer;
    asio::read(stream, asio::dynamic_buffer(answer), error);
  }

  std::map<std::string_view, uint64_t> get_counts() { return copy_under_lock(counts_); }

 private:
  using SharedSocket = std::shared_ptr<Tcp::socket>;

  template <typename Value>
  Value copy_under_lock(const Value& value) {
    const std::scoped_lock lock(mutex_);
    return value;
  }

  void store_under_lock(Bytes& target, const Bytes& value) {
    const std::scoped_lock lock(mutex_);
    target = value;
  }

  uint64_t draw_number() {
    const std::scoped_lock lock(mutex_);
    return random_.draw_number();
  }

  void count_attempt(std::string_view name) {
    const std::scoped_lock lock(mutex_);
    ++counts_[name];
  }

  Tcp::socket connect_socket(const ReplicaRecord& replica, SocketError& error) {
    Tcp::socket socket(context_);
    socket.connect(parse_endpoint(replica.peer_address).value(), error);
    return socket;
  }

  void accept_connection(Tcp::acceptor& acceptor, const ReplicaRecord& replica) {
    SocketError error;
    const auto client = std::make_shared<Tcp::socket>(acceptor.accept(error));
    if (error) return;
    const auto server = std::make_shared<Tcp::socket>(connect_socket(replica, error));
    if (error) return;
    std::thread(&NetworkAttack::forward_bytes, this, client, server, true).detach();
    std::thread(&NetworkAttack::forward_bytes, this, server, client, false).detach();
  }

  void forward_bytes(const SharedSocket& input, const SharedSocket& output, bool is_from_client) {
    RandomSource random(draw_number());
    SocketError error;
    output->set_option(Tcp::no_delay(true), error);
    std::array<uint8_t, 16 << 10> buffer{};
    for (bool is_first = true; !error; is_first = false) {
      Bytes data(buffer.begin(), buffer.begin() + input->read_some(asio::buffer(buffer), error));
      if (error) break;
      if (is_first && is_from_client) store_under_lock(recorded_handshake_, data);
      if (random.draw_in_range(1, fault_interval_) == 1) inject_fault(random, data);
      asio::write(*output, asio::buffer(data), error);
    }
    input->shutdown(Tcp::socket::shutdown_both, error);
    output->shutdown(Tcp::socket::shutdown_both, error);
  }

  void inject_fault(RandomSource& random, Bytes& data) {
    const std::string_view fault = random.draw_element(fault_names);
    count_attempt(fault);
    const Bytes original = data;
    if (fault == "drop") data.clear();
    if (fault == "delay") std::this_thread::sleep_for(random.draw_duration({}, max_delay));
    if (fault == "duplicate") ByteWriter(data).write_raw(original);
    if (fault == "corrupt") data[random.draw_in_range(0, data.size() - 1)] ^= 1;
    if (fault == "replay") ByteWriter(data).write_raw(copy_under_lock(recorded_data_));
    store_under_lock(recorded_data_, original);
  }

  const Configuration& genesis_;
  asio::io_context context_;
  std::mutex mutex_;
  RandomSource random_;
  const uint64_t fault_interval_;
  std::map<std::string_view, uint64_t> counts_;
  Bytes recorded_handshake_;
  Bytes recorded_data_;  // Usually of another connection.
};

void print_line(const nlohmann::json& value) {
  fmt::print("{}\n", value.dump());
  std::fflush(stdout);
}

}  // namespace

void run_network_attack(const Configuration& genesis, uint64_t seed, uint64_t fault_interval) {
  block_signals();
  NetworkAttack attack(genesis, seed, fault_interval);
  run_or_exit([&] {
    nlohmann::json addresses;
    for (const ReplicaRecord& replica : genesis.replicas) {
      addresses[format_replica_name(replica.id)] = attack.start_proxy(replica);
    }
    print_line(addresses);
    while (!wait_for_stop_signal(connection_attempt_interval)) attack.attempt_unauthorized_connections();
    print_line(attack.get_counts());
  });
  exit_process(0);
}

}  // namespace lemark::adversary
