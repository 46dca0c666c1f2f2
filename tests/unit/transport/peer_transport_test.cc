#include "transport/peer_transport.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <thread>

#include "server/message_coalescer.h"
#include "testing/error_matchers.h"
#include "testing/test_genesis.h"
#include "transport/connection.h"
#include "transport/hello.h"
#include "transport/io_threads.h"
#include "transport/peer_endpoints.h"
#include "unit/transport/mock_name_server.h"

namespace lemark {
namespace {

// ThreadSanitizer cannot see spdlog's own synchronization, so no transport thread may create the logger.
[[maybe_unused]] const auto* const default_logger = spdlog::default_logger_raw();

bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

class TestPeer {
 public:
  TestPeer(const Configuration& configuration, ReplicaId id, const SigningKey& key,
           Duration timeout = std::chrono::seconds(30))
      : transport({.listen_address = configuration.find_replica(id)->peer_address, .peer_timeout = timeout},
                  id, key,
                  {[this](ReplicaId sender, Channel /*channel*/, SharedBytes message,
                          std::shared_ptr<void> credit) {
                     const std::scoped_lock lock(mutex_);
                     messages_.emplace_back(sender, std::move(message));
                     credits_.push_back(std::move(credit));
                   },
                   [this](ReplicaId peer) { disconnected_peer = peer; }}) {
    transport.apply_configuration(std::make_shared<Configuration>(configuration));
  }

  std::vector<std::pair<ReplicaId, SharedBytes>> get_messages() {
    const std::scoped_lock lock(mutex_);
    return messages_;
  }
  void release_credits() {
    const std::scoped_lock lock(mutex_);
    credits_.clear();
  }
  bool is_connected_to(ReplicaId peer) const {
    return contains_replica(transport.get_connected_peers(), peer);
  }

 private:
  std::mutex mutex_;
  std::vector<std::pair<ReplicaId, SharedBytes>> messages_;
  std::vector<std::shared_ptr<void>> credits_;

 public:
  std::atomic<ReplicaId> disconnected_peer = no_replica;
  PeerTransport transport;
};

class PeerTransportTest : public testing::Test {
 protected:
  PeerTransportTest() {
    const auto ports = find_free_ports(configuration_.replicas.size());
    for (ReplicaRecord& replica : configuration_.replicas) {
      replica.peer_address = fmt::format("127.0.0.1:{}", ports[replica.id]);
    }
  }

  std::unique_ptr<TestPeer> start_peer(ReplicaId id) {
    return std::make_unique<TestPeer>(configuration_, id, make_replica_key(id));
  }

  Configuration configuration_ = make_test_genesis(3, 2);
};

TEST_F(PeerTransportTest, DeliversMessagesOfEverySizeInOrder) {
  const auto sender = start_peer(0);
  const auto receiver = start_peer(1);
  ASSERT_TRUE(wait_until([&] { return sender->is_connected_to(1); }));
  std::vector<Bytes> expected;
  for (const size_t tail_size : {0, 1, 8192, 8193, 3, 16'384, 8 << 20, 5}) {
    Bytes message(1 + tail_size);
    fill_random_bytes(message);
    sender->transport.send_message(1, Channel::frames, {message[0]},
                                   SharedBytes(Bytes(message.begin() + 1, message.end())));
    expected.push_back(std::move(message));
  }
  ASSERT_TRUE(wait_until([&] { return receiver->get_messages().size() == expected.size(); }));
  for (size_t index = 0; const auto& [sender_id, message] : receiver->get_messages()) {
    EXPECT_EQ(sender_id, 0);
    EXPECT_TRUE(to_bytes(message.get_view()) == expected[index++]);
  }
}

TEST_F(PeerTransportTest, DropsQueuedAndDirectMessagesOfALaterVersionThanThePeers) {
  const auto receiver = start_peer(1);
  const auto sender = start_peer(0);
  // The first messages are queued before the peer's hello arrives.
  ASSERT_TRUE(wait_until([&] {
    sender->transport.send_message(1, Channel::control, {1}, {}, {}, max_format_version + 1);
    sender->transport.send_message(1, Channel::control, {0}, {}, {}, max_format_version);
    return receiver->get_messages().size() >= 100;
  }));
  for (const auto& [sender_id, message] : receiver->get_messages())
    EXPECT_EQ(to_bytes(message.get_view()), Bytes{0});
}

TEST_F(PeerTransportTest, DeferredMessagesLeaveWithTheNextControlMessageOrAtTheirDeadline) {
  const auto sender = start_peer(0);
  const auto receiver = start_peer(1);
  ASSERT_TRUE(wait_until([&] { return sender->is_connected_to(1); }));
  TaskLoop loop;
  MessageCoalescer coalescer(loop, sender->transport);
  coalescer.defer_message(1, {0}, std::chrono::milliseconds(1));
  coalescer.send_message(1, Channel::control, {1}, {}, min_peer_protocol_version);
  for (const uint8_t number : {2, 3}) coalescer.defer_message(1, {number}, std::chrono::milliseconds(1));
  ASSERT_TRUE(wait_until([&] { return receiver->get_messages().size() >= 2; }));
  const std::jthread thread([&] { loop.run_loop(); });
  EXPECT_TRUE(wait_until([&] { return receiver->get_messages().size() == 4; }));
  loop.stop_loop();
  for (uint8_t number = 0; const auto& [sender_id, message] : receiver->get_messages())
    EXPECT_EQ(to_bytes(message.get_view()), Bytes{number++});
}

// Small messages leave on the calling thread unless the connection is busy, and large ones never do.
TEST_F(PeerTransportTest, KeepsOrderOfDirectAndQueuedMessages) {
  const auto sender = start_peer(0);
  const auto receiver = start_peer(1);
  ASSERT_TRUE(wait_until([&] { return sender->is_connected_to(1); }));
  constexpr uint32_t message_count = 4000;
  for (uint32_t number = 0; number < message_count; ++number) {
    const size_t tail_size = number % 500 == 499 ? 100'000 : 4000;
    sender->transport.send_message(1, Channel::frames, encode_fields(number), SharedBytes(Bytes(tail_size)));
  }
  ASSERT_TRUE(wait_until([&] { return receiver->get_messages().size() == message_count; }));
  for (uint32_t number = 0; const auto& [sender_id, message] : receiver->get_messages()) {
    ASSERT_EQ(ByteReader(message).read_value<uint32_t>(), number++);
  }
}

TEST_F(PeerTransportTest, BothDirectionsOfASharedConnectionKeepTheirOrder) {
  const std::array peers = {start_peer(0), start_peer(1)};
  ASSERT_TRUE(wait_until([&] { return peers[0]->is_connected_to(1) && peers[1]->is_connected_to(0); }));
  // r1 has accepted the connection once a message of r0 has arrived there.
  peers[0]->transport.send_message(1, Channel::frames, encode_fields(uint32_t{0}), {});
  ASSERT_TRUE(wait_until([&] { return peers[1]->get_messages().size() == 1; }));
  peers[1]->transport.send_message(0, Channel::frames, encode_fields(uint32_t{0}), {});
  constexpr uint32_t message_count = 1000;
  for (uint32_t number = 1; number < message_count; ++number) {
    const SharedBytes tail(Bytes(number % 100 == 99 ? 100'000 : 4000));
    for (const ReplicaId id : {0, 1})
      peers[id]->transport.send_message(1 - id, Channel::frames, encode_fields(number), tail);
  }
  for (const auto& peer : peers) {
    ASSERT_TRUE(wait_until([&] { return peer->get_messages().size() == message_count; }));
    for (uint32_t number = 0; const auto& [sender_id, message] : peer->get_messages())
      ASSERT_EQ(ByteReader(message).read_value<uint32_t>(), number++);
  }
}

// r0 accepts connections but opens none, and the test opens one with its key instead.
TEST_F(PeerTransportTest, HigherIdSendsOnThePeersConnectionWhileThePeerReadsIt) {
  const auto sender = start_peer(1);
  const auto sender_endpoint =
      *PeerEndpoints(parse_socket_address(configuration_.replicas[1].peer_address)).select_next_endpoint();
  configuration_.replicas[1].peer_address = configuration_.replicas[2].peer_address;
  const auto acceptor = start_peer(0);
  ASSERT_TRUE(wait_until([&] { return sender->is_connected_to(0); }));
  std::atomic<size_t> reverse_message_count = 0;
  auto tls_context = create_tls_context(make_replica_key(0));
  IoThreads threads("test", 1);
  for (const uint16_t version : {uint16_t{min_peer_protocol_version}, duplex_peer_protocol_version}) {
    const Hello hello{.max_version = version, .origin = configuration_.origin, .sender = 0};
    const auto connection = std::make_shared<Connection>(
        Tcp::socket(threads.get_context(0)), tls_context,
        Connection::Options{encode_hello(hello, 0), std::chrono::seconds(30), 1 << 20},
        Connection::Handlers{.accept_hello = [](auto&&...) { return size_t{1}; },
                             .handle_message = [&](auto&&...) { ++reverse_message_count; },
                             .handle_close = [](auto&&...) {}});
    const size_t received_count = sender->get_messages().size();
    asio::post(threads.get_context(0), [connection, sender_endpoint] {
      connection->send_message(encode_fields(uint32_t{1}, uint8_t{0}), {});
      connection->start_client(sender_endpoint);
    });
    ASSERT_TRUE(wait_until([&] { return sender->get_messages().size() > received_count; }));
    const size_t accepted_count = acceptor->get_messages().size();
    sender->transport.send_message(0, Channel::control, {1}, {});
    ASSERT_TRUE(wait_until(
        [&] { return reverse_message_count > 0 || acceptor->get_messages().size() > accepted_count; }));
    EXPECT_EQ(reverse_message_count, version == duplex_peer_protocol_version ? 1 : 0);

    sender->disconnected_peer = no_replica;
    connection->post_close("the test has ended");
    ASSERT_TRUE(wait_until([&] { return sender->disconnected_peer == 0; }));
  }
  sender->transport.send_message(0, Channel::control, {1}, {});
  EXPECT_TRUE(wait_until([&] { return acceptor->get_messages().size() == 2; }));
}

TEST_F(PeerTransportTest, ReportsDisconnectAndReconnects) {
  const auto survivor = start_peer(0);
  auto restarted = start_peer(1);
  restarted->transport.send_message(0, Channel::control, {1}, {});
  ASSERT_TRUE(wait_until([&] { return survivor->get_messages().size() == 1; }));
  restarted.reset();
  ASSERT_TRUE(wait_until([&] { return survivor->disconnected_peer == 1 && !survivor->is_connected_to(1); }));
  restarted = start_peer(1);
  EXPECT_TRUE(wait_until([&] { return survivor->is_connected_to(1); }));
}

TEST_F(PeerTransportTest, RefusesPeerWithOtherKey) {
  const auto honest = start_peer(0);
  TestPeer impostor(configuration_, 1, make_replica_key(2));
  impostor.transport.send_message(0, Channel::control, {1}, {});
  honest->transport.send_message(1, Channel::control, {1}, {});
  ASSERT_TRUE(wait_until([&] { return honest->transport.get_counters().refused_connection_count > 6; }));
  EXPECT_TRUE(honest->get_messages().empty());
  EXPECT_TRUE(impostor.get_messages().empty());
}

TEST_F(PeerTransportTest, DisconnectsRemovedPeer) {
  const auto remaining = start_peer(0);
  const auto removed = start_peer(2);
  removed->transport.send_message(0, Channel::control, {1}, {});
  ASSERT_TRUE(wait_until([&] { return remaining->get_messages().size() == 1; }));
  configuration_.replicas.pop_back();
  remaining->transport.apply_configuration(std::make_shared<Configuration>(configuration_));
  EXPECT_TRUE(wait_until([&] { return remaining->disconnected_peer == 2; }));
  EXPECT_TRUE(wait_until([&] { return remaining->transport.get_counters().refused_connection_count > 0; }));
  EXPECT_FALSE(remaining->is_connected_to(2));
}

TEST_F(PeerTransportTest, ClosesSilentConnection) {
  const TestPeer detector(configuration_, 0, make_replica_key(0), std::chrono::milliseconds(400));
  // This peer sends a keepalive only every 75 seconds.
  const TestPeer silent(configuration_, 1, make_replica_key(1), std::chrono::minutes(10));
  EXPECT_TRUE(wait_until([&] { return detector.disconnected_peer == 1; }));
  EXPECT_TRUE(wait_until([&] { return detector.transport.get_counters().lost_connection_count > 3; }));
}

// r2 sends a keepalive only every 3.75 s, so r0 keeps closing its connections until a write to r1 is slow.
TEST_F(PeerTransportTest, KeepsSilentConnectionWhileAnotherProgressesSlowly) {
  constexpr Duration timeout = std::chrono::seconds(2);
  TestPeer sender(configuration_, 0, make_replica_key(0), timeout);
  TestPeer receiver(configuration_, 1, make_replica_key(1), timeout);
  const auto silent_peer = start_peer(2);
  const auto& lost_count = sender.transport.get_counters().lost_connection_count;
  ASSERT_TRUE(wait_until([&] { return lost_count > 0 && sender.is_connected_to(1); }));
  const SharedBytes tail(Bytes(1 << 20));
  // The receiver stops reading, and the sender's queue fills.
  const auto& dropped_count = sender.transport.get_counters().dropped_message_count;
  ASSERT_TRUE(wait_until([&] {
    sender.transport.send_message(1, Channel::frames, {0}, tail);
    return dropped_count > 20 && receiver.get_messages().size() >= 32;
  }));
  std::this_thread::sleep_for(timeout / 2);
  const size_t message_count = receiver.get_messages().size();
  receiver.release_credits();
  ASSERT_TRUE(wait_until([&] { return receiver.get_messages().size() >= message_count + 24; }));
  const uint64_t initial_lost_count = lost_count;
  std::this_thread::sleep_for(timeout * 3 / 2);
  EXPECT_EQ(lost_count, initial_lost_count);
}

TEST_F(PeerTransportTest, SlowReceiverBoundsQueuesAndKeepsControlChannelOpen) {
  const auto sender = start_peer(0);
  const auto receiver = start_peer(1);
  ASSERT_TRUE(wait_until([&] { return sender->is_connected_to(1); }));
  const SharedBytes frame(Bytes(size_t{4} << 20));
  ASSERT_TRUE(wait_until([&] {
    sender->transport.send_message(1, Channel::frames, {}, frame);
    return sender->transport.get_counters().dropped_message_count > 0 && receiver->get_messages().size() >= 8;
  }));
  sender->transport.send_message(1, Channel::control, {1}, {});
  ASSERT_TRUE(wait_until([&] { return receiver->get_messages().back().second.size() == 1; }));
  EXPECT_EQ(receiver->get_messages().size(), 9);
  receiver->release_credits();
  EXPECT_TRUE(wait_until([&] { return receiver->get_messages().size() > 9; }));
}

TEST_F(PeerTransportTest, HelloNeedsCommonVersionAndOrigin) {
  const auto verify = [&](const Hello& hello) {
    verify_hello(configuration_, make_replica_key(1).get_public_key(), encode_fields(hello));
  };
  const std::string origin = configuration_.origin;
  verify({.max_version = 9, .origin = origin, .sender = 1});
  EXPECT_ERROR(verify({8, 9, origin, 1}), invalid_argument, "protocol versions 8 to 9");
  EXPECT_ERROR(verify({1, 2, origin, 1}), invalid_argument, "protocol versions 1 to 2");
  EXPECT_ERROR(verify({.origin = "other", .sender = 1}), permission_denied, "origin");
  EXPECT_ERROR(verify({.origin = origin, .sender = 1, .channel = Channel{3}}), invalid_argument, "channel 3");
}

TEST(SocketAddressTest, ParsesHostAndPort) {
  EXPECT_EQ(parse_socket_address("[::1]:80").host, "::1");
  EXPECT_EQ(parse_socket_address("localhost:65535").port, 65535);
  for (const char* text : {"", "80", "host", ":80", "host:", "host:0", "host:65536", "host:80x"}) {
    EXPECT_ERROR(parse_socket_address(text), invalid_argument, "host:port");
  }
}

class NameResolutionTest : public PeerTransportTest {
 protected:
  // Starts r0, which knows each other replica by the name "<replica>.test".
  std::unique_ptr<TestPeer> start_sender() {
    Configuration configuration = configuration_;
    for (ReplicaRecord& replica : std::span(configuration.replicas).subspan(1)) {
      replica.peer_address = fmt::format("r{}.test:{}", replica.id, get_port(replica.id));
    }
    return std::make_unique<TestPeer>(configuration, 0, make_replica_key(0), timeout);
  }

  std::unique_ptr<TestPeer> start_receiver(const std::string& host) {
    Configuration configuration = configuration_;
    configuration.replicas[1].peer_address = fmt::format("{}:{}", host, get_port(1));
    return std::make_unique<TestPeer>(configuration, 1, make_replica_key(1), timeout);
  }

  uint16_t get_port(ReplicaId id) const {
    return parse_socket_address(configuration_.replicas[id].peer_address).port;
  }

  static constexpr Duration timeout = std::chrono::seconds(1);
};

TEST_F(NameResolutionTest, TriesEveryAddressWhileAnotherLookupHangs) {
  block_mock_lookups("r2.test");
  set_mock_addresses("r1.test", {"127.0.0.2", "127.0.0.3", "127.0.0.1"});
  asio::io_context context;
  const Tcp::acceptor unresponsive_server =
      create_acceptor(context, fmt::format("127.0.0.2:{}", get_port(1)));
  const auto receiver = start_receiver("127.0.0.1");
  const auto sender = start_sender();
  EXPECT_TRUE(wait_until([&] { return sender->is_connected_to(1); }));
}

TEST_F(NameResolutionTest, FollowsMovedPeerAndKeepsItsLastAddress) {
  set_mock_addresses("r1.test", {});
  const auto sender = start_sender();
  const auto expect_connection = [&](const std::string& host) {
    ASSERT_TRUE(wait_until([&] { return !sender->is_connected_to(1); }));
    const auto receiver = start_receiver(host);
    ASSERT_TRUE(wait_until([&] { return sender->is_connected_to(1); }));
  };
  for (const std::string host : {"127.0.0.1", "127.0.0.2"}) {
    set_mock_addresses("r1.test", {host});
    expect_connection(host);
  }
  set_mock_addresses("r1.test", {});
  expect_connection("127.0.0.2");
  set_mock_addresses("r1.test", {"127.0.0.3"});
  expect_connection("127.0.0.2");
  block_mock_lookups("r1.test");
  expect_connection("127.0.0.2");
}

TEST_F(PeerTransportTest, IdleConnectionsDoNotLockOutPeer) {
  const TestPeer receiver(configuration_, 1, make_replica_key(1), std::chrono::hours(1));
  const auto endpoints = resolve_address(parse_socket_address(configuration_.replicas[1].peer_address));
  asio::io_context context;
  std::vector<Tcp::socket> sockets;
  while (sockets.size() < 520) asio::connect(sockets.emplace_back(context), endpoints);
  const auto sender = start_peer(0);
  EXPECT_TRUE(wait_until([&] { return sender->is_connected_to(1); }));
  EXPECT_TRUE(wait_until([&] { return receiver.transport.get_counters().refused_connection_count >= 300; }));
}

}  // namespace
}  // namespace lemark
