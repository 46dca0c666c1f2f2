#include <gmock/gmock.h>

#include "common/error.h"
#include "common/text.h"
#include "http2/blocking_stream.h"
#include "http2/server.h"

namespace lemark {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class CallerReporter : public http2::Stream {
 public:
  explicit CallerReporter(const PublicKey& key) : key_(key) {}

 private:
  void handle_message(ByteView /*message*/) override {
    send_message(key_);
    finish_output();
  }

  PublicKey key_;
};

class WrappingSigner : public ExternalSigner {
 public:
  explicit WrappingSigner(const SigningKey& key) : key_(key) {}
  PublicKey get_public_key() override { return key_.get_public_key(); }
  Signature sign_message(ByteView message) override { return key_.sign_message(message); }

 private:
  SigningKey key_;
};

class CredentialsTest : public testing::Test {
 protected:
  // Returns the caller's key as the server saw it, or nothing if the call fails.
  std::optional<std::string> call_server(const PublicKey& expected_server_key,
                                         const std::optional<TlsIdentity>& identity = {}) {
    const http2::TlsContext context = http2::create_client_context(client_key_);
    if (identity) install_identity(*context, *identity);
    try {
      return to_hex(
          http2::call_method({fmt::format("127.0.0.1:{}", server_.get_port()), expected_server_key, context},
                             {"/test/GetCaller"}, ""));
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  SigningKey server_key_ = SigningKey::generate_key();
  SigningKey client_key_ = SigningKey::generate_key();
  http2::Server server_{{.listen_address = "127.0.0.1:0",
                         .find_quota = [](const PublicKey&) { return nullptr; },
                         .accept_call =
                             [](const http2::IncomingCall& call) {
                               return std::make_shared<CallerReporter>(call.client_key.value_or(PublicKey{}));
                             }},
                        issue_server_identity(server_key_)};
};

TEST_F(CredentialsTest, ServerSeesCallerKey) {
  EXPECT_EQ(call_server(server_key_.get_public_key()), to_hex(client_key_.get_public_key()));
}

TEST_F(CredentialsTest, ClientRejectsOtherServerKey) {
  EXPECT_EQ(call_server(SigningKey::generate_key().get_public_key()), std::nullopt);
}

TEST_F(CredentialsTest, NewConnectionsUseReplacedIdentity) {
  const SigningKey next_key = SigningKey::generate_key();
  server_.replace_identity(issue_server_identity(next_key));
  EXPECT_NE(call_server(next_key.get_public_key()), std::nullopt);
  EXPECT_EQ(call_server(server_key_.get_public_key()), std::nullopt);
}

TEST_F(CredentialsTest, SessionCertificateStandsForItsIssuerWhileItIsCurrent) {
  const SigningKey key(std::make_shared<WrappingSigner>(SigningKey::generate_key()));
  client_key_ = key;
  const PublicKey& server_key = server_key_.get_public_key();
  EXPECT_EQ(call_server(server_key), to_hex(key.get_public_key()));
  EXPECT_EQ(call_server(server_key, create_party_identity(key, std::chrono::seconds(-1))), std::nullopt);
  EXPECT_EQ(call_server(server_key, create_party_identity(key, max_session_lifetime + std::chrono::hours(1))),
            std::nullopt);
  // Peers identify each other with this function.
  EXPECT_EQ(parse_certificate_key(create_party_identity(key).certificate_pem), std::nullopt);
}

TEST_F(CredentialsTest, OpenCallEndsWhenItsSessionCertificateExpires) {
  const SigningKey key(std::make_shared<WrappingSigner>(client_key_));
  const http2::TlsContext context = http2::create_client_context(key);
  const auto lifetime = std::chrono::seconds(5);
  const auto start_time = http2::Clock::now();
  install_identity(*context, create_party_identity(key, lifetime));
  http2::EventLoop loop("client", ThreadClass::relay);
  // The server answers only a message, and this call sends none.
  const auto call = http2::BlockingStream::open_call(
      loop, {fmt::format("127.0.0.1:{}", server_.get_port()), server_key_.get_public_key(), context},
      {"/test/GetCaller", start_time + 6 * lifetime});
  EXPECT_EQ(call->wait_for_status().code, http2::StatusCode::unavailable);
  // A certificate's times have whole seconds.
  EXPECT_GE(http2::Clock::now() - start_time, lifetime - std::chrono::seconds(2));
}

TEST_F(CredentialsTest, OtherCertificatesOfAKeyAreNoSessionCertificates) {
  client_key_ = SigningKey(std::make_shared<WrappingSigner>(client_key_));
  const std::string no_key = to_hex(PublicKey{});
  EXPECT_EQ(
      call_server(server_key_.get_public_key(), issue_server_identity(client_key_, std::chrono::hours(1))),
      no_key);

  TlsIdentity identity = create_party_identity(client_key_);
  std::string& pem = identity.certificate_pem;
  char& signature_digit = pem.at(pem.find_last_not_of('\n', pem.find("-----END") - 20));
  signature_digit = signature_digit == 'A' ? 'B' : 'A';
  EXPECT_EQ(call_server(server_key_.get_public_key(), identity), no_key);
}

TEST(CertificatesTest, VerifyServerIdentityNamesTheDefect) {
  const SigningKey key = SigningKey::generate_key();
  const TlsIdentity identity = issue_server_identity(key);
  const auto expect_error = [&](const TlsIdentity& invalid_identity, const std::string& message) {
    EXPECT_THAT([&] { verify_server_identity(invalid_identity, key.get_public_key()); },
                ThrowsMessage<Error>(HasSubstr(message)));
  };
  EXPECT_GT(verify_server_identity(identity, key.get_public_key()), std::chrono::system_clock::now());
  expect_error(issue_server_identity(SigningKey::generate_key()), "not issued by");
  expect_error(issue_server_identity(key, std::chrono::seconds(-1)), "expired at");
  expect_error({identity.certificate_pem, issue_server_identity(key).private_key_pem}, "does not match");
  expect_error({"text", identity.private_key_pem}, "PEM format");
}

}  // namespace
}  // namespace lemark
