#include "http2/server.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include "http2/blocking_stream.h"
#include "unit/transport/mock_name_server.h"

namespace lemark::http2 {
namespace {

constexpr size_t mebibyte = size_t{1} << 20;

class EchoStream : public Stream {
  void handle_message(ByteView message) override { send_message(message); }
  void handle_input_end() override { finish_output(); }
};

class PausedStream : public EchoStream {
  void handle_start() override { pause_input(); }
};

// Pauses after each message, and answers whether the message had arrived before the stream resumed.
class SlowStream : public Stream {
  void handle_message(ByteView /*message*/) override {
    send_message(
        to_byte_view(std::string_view(get_arrival_time(Clock::now()) < resume_time_ ? "earlier" : "later")));
    pause_input();
    get_loop().schedule_task(Clock::now() + std::chrono::milliseconds(20), [self = share_as<SlowStream>()] {
      self->resume_time_ = Clock::now();
      self->resume_input();
      self->send_message({});
    });
  }

  TimePoint resume_time_;
};

std::shared_ptr<Stream> accept_call(const IncomingCall& call) {
  if (call.headers.path == "/echo") return std::make_shared<EchoStream>();
  if (call.headers.path == "/pause") return std::make_shared<PausedStream>();
  if (call.headers.path == "/slow") return std::make_shared<SlowStream>();
  if (call.headers.path != "/refuse") return nullptr;
  throw_error(ErrorCode::permission_denied, " 100% \xc3\xa9\n{} {} ", call.headers.configuration_number,
              call.client_key->front());
}

class DescriptorLimit {
 public:
  explicit DescriptorLimit(rlim_t descriptor_count) {
    getrlimit(RLIMIT_NOFILE, &original_limit_);
    const rlimit limit{descriptor_count, original_limit_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  ~DescriptorLimit() { setrlimit(RLIMIT_NOFILE, &original_limit_); }

 private:
  rlimit original_limit_{};
};

class ServerTest : public testing::Test {
 protected:
  void start_server(const QuotaLimits& limits = {}) {
    const auto find_quota = [quota = std::make_shared<Quota>(limits),
                             known_key = client_key_.get_public_key()](const PublicKey& key) {
      return key == known_key ? quota : nullptr;
    };
    server_.emplace(ServerOptions{.listen_address = "127.0.0.1:0",
                                  .thread_count = 2,
                                  .find_quota = find_quota,
                                  .accept_call = accept_call},
                    issue_server_identity(server_key_));
    options_ = {fmt::format("127.0.0.1:{}", server_->get_port()), server_key_.get_public_key(),
                create_client_context(client_key_)};
  }

  std::shared_ptr<BlockingStream> open_call(CallHeaders headers) {
    return BlockingStream::open_call(loop_, options_, std::move(headers));
  }

  static bool check_echo(BlockingStream& stream, const std::string& message = "message") {
    stream.post_message(message);
    return stream.read_message() == to_bytes(to_byte_view(message));
  }

  IpAddress get_address() const { return resolve_address(options_.address, /*may_block=*/false).front(); }

  SigningKey server_key_ = SigningKey::generate_key();
  SigningKey client_key_ = SigningKey::generate_key();
  std::optional<Server> server_;
  ClientOptions options_;
  EventLoop loop_{"client", ThreadClass::relay};
};

TEST_F(ServerTest, EchoesMessagesOfEverySize) {
  start_server();
  const auto stream = open_call({"/echo"});
  for (const size_t size :
       std::initializer_list<size_t>{0, 1, 16'379, 16'380, 65'536, default_max_message_bytes}) {
    std::string message(size, '\0');
    for (size_t index = 0; index < size; ++index) message[index] = static_cast<char>(index % 251);
    EXPECT_TRUE(check_echo(*stream, message)) << size;
  }
  for (int index = 0; index < 1000; ++index) stream->post_message(std::to_string(index));
  stream->post_finish();
  EXPECT_TRUE(stream->wait_for_status().is_ok());
  for (int index = 0; index < 1000; ++index)
    ASSERT_EQ(stream->read_message(), to_bytes(to_byte_view(std::to_string(index))));
}

TEST_F(ServerTest, RefusesCallBeforeItsFirstMessage) {
  start_server();
  const Status status = open_call({.path = "/refuse", .configuration_number = 7})->wait_for_status();
  EXPECT_EQ(status.code, StatusCode::permission_denied);
  EXPECT_EQ(status.message, fmt::format(" 100% \xc3\xa9\n7 {} ", client_key_.get_public_key().front()));
  EXPECT_EQ(open_call({"/absent"})->wait_for_status().code, StatusCode::unimplemented);
}

TEST_F(ServerTest, ClientReconnectsWhileLookupsFailOrHang) {
  start_server();
  options_.address = fmt::format("replica.test:{}", server_->get_port());
  set_mock_addresses("replica.test", {"127.0.0.1"});
  EXPECT_TRUE(check_echo(*open_call({"/echo"})));
  set_mock_addresses("replica.test", {});
  EXPECT_TRUE(check_echo(*open_call({"/echo"})));
  block_mock_lookups("replica.test");
  EXPECT_TRUE(check_echo(*open_call({"/echo"})));
}

TEST_F(ServerTest, RefusesOversizedMessage) {
  start_server();
  const auto stream = open_call({"/echo"});
  stream->post_message(std::string(default_max_message_bytes + 1, 'x'));
  EXPECT_EQ(stream->wait_for_status().code, StatusCode::resource_exhausted);
}

TEST_F(ServerTest, EndsCallAtItsDeadline) {
  start_server();
  EXPECT_EQ(open_call({"/pause", Clock::now() + std::chrono::milliseconds(50)})->wait_for_status().code,
            StatusCode::deadline_exceeded);
}

TEST_F(ServerTest, MessageKeepsItsArrivalTimeDuringPause) {
  start_server();
  const auto stream = open_call({"/slow"});
  const auto read_answer = [&] {
    std::string answer(to_string_view(stream->read_message().value()));
    stream->read_message();
    return answer;
  };
  // Both leave in one write.
  loop_.post_task([&] {
    stream->post_message("first");
    stream->post_message("second");
  });
  EXPECT_EQ(read_answer(), "later");
  EXPECT_EQ(read_answer(), "earlier");
  stream->post_message("third");
  EXPECT_EQ(read_answer(), "later");
}

TEST_F(ServerTest, KeepsIdleConnectionThatAnswersPings) {
  start_server();
  options_.keepalive_interval = std::chrono::seconds(2);
  const auto stream = open_call({"/echo"});
  ASSERT_TRUE(check_echo(*stream));
  std::this_thread::sleep_for(options_.keepalive_interval * 7 / 2);
  EXPECT_TRUE(check_echo(*stream));
}

TEST_F(ServerTest, ResolvesHostName) {
  set_mock_addresses("localhost", {"::1", "127.0.0.1"});
  start_server();
  options_.address = fmt::format("localhost:{}", server_->get_port());
  EXPECT_EQ(to_string_view(call_method(options_, {"/echo"}, "request")), "request");
}

TEST_F(ServerTest, ClientAcceptsOnlyUnexpiredCertificateOfPinnedKey) {
  start_server();
  const auto established_stream = open_call({"/echo"});
  ASSERT_TRUE(check_echo(*established_stream));
  for (const TlsIdentity& identity :
       {issue_server_identity(client_key_), issue_server_identity(server_key_, std::chrono::hours(-1))}) {
    server_->replace_identity(identity);
    EXPECT_EQ(open_call({"/echo"})->wait_for_status().message, "TLS: certificate verify failed");
  }
  server_->replace_identity(issue_server_identity(server_key_));
  EXPECT_TRUE(check_echo(*open_call({"/echo"})));
  EXPECT_TRUE(check_echo(*established_stream));
}

TEST_F(ServerTest, BoundsUnreadInputAndUnsentOutput) {
  start_server({.max_buffered_bytes = mebibyte});
  for (const char* path : {"/pause", "/echo"}) {
    const auto stream = open_call({path});
    for (int index = 0; index < 1024; ++index) stream->post_message(std::string(8192, 'x'));
    EXPECT_EQ(stream->wait_for_status().code, StatusCode::resource_exhausted) << path;
  }
}

TEST_F(ServerTest, ClosesOldestConnectionOfPartyAtItsLimit) {
  start_server({.max_connection_count = 2});
  std::vector<std::shared_ptr<BlockingStream>> streams;
  while (streams.size() < 3) ASSERT_TRUE(check_echo(*streams.emplace_back(open_call({"/echo"}))));
  EXPECT_EQ(streams[0]->wait_for_status().code, StatusCode::unavailable);
  options_.tls_context = create_client_context(SigningKey::generate_key());
  EXPECT_TRUE(check_echo(*open_call({"/echo"})));
  EXPECT_TRUE(check_echo(*streams[1]));
}

TEST_F(ServerTest, ClosesOldestIdleSocketForNewClient) {
  {
    const DescriptorLimit limit(64);
    start_server();
  }
  IpAddress address = get_address();
  std::vector<int> descriptors;
  while (descriptors.size() < 40)
    ASSERT_EQ(connect(descriptors.emplace_back(socket(AF_INET, SOCK_STREAM, 0)), address.get_pointer(),
                      address.size),
              0);
  EXPECT_TRUE(check_echo(*open_call({"/echo"})));
  char byte = 0;
  EXPECT_EQ(recv(descriptors.front(), &byte, 1, MSG_DONTWAIT), 0);
  EXPECT_EQ(recv(descriptors.back(), &byte, 1, MSG_DONTWAIT), -1);
  for (const int descriptor : descriptors) close(descriptor);
}

TEST_F(ServerTest, AcceptsAgainAfterDescriptorExhaustion) {
  start_server();
  ASSERT_TRUE(check_echo(*open_call({"/echo"})));
  IpAddress address = get_address();
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  {
    const DescriptorLimit limit(1);
    ASSERT_EQ(connect(descriptor, address.get_pointer(), address.size), 0);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  EXPECT_TRUE(check_echo(*open_call({"/echo"})));
  close(descriptor);
}

TEST_F(ServerTest, StreamEndsWhenServerStops) {
  start_server();
  const auto stream = open_call({"/echo"});
  ASSERT_TRUE(check_echo(*stream));
  server_.reset();
  EXPECT_EQ(stream->wait_for_status().code, StatusCode::unavailable);
  EXPECT_EQ(open_call({"/echo"})->wait_for_status().code, StatusCode::unavailable);
}

}  // namespace
}  // namespace lemark::http2
