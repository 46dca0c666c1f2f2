#include "rpc/credentials.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "common/text.h"
#include "lemark/v1/ledger.grpc.pb.h"
#include "transport/socket_address.h"

namespace lemark {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class CallerRecorder : public v1::Ledger::Service {
 public:
  grpc::Status GetReplicaStatus(grpc::ServerContext* context, const v1::GetReplicaStatusRequest* /*request*/,
                                v1::GetReplicaStatusResponse* response) override {
    response->set_role(to_hex(get_caller_key(*context).value()));
    return grpc::Status::OK;
  }
};

class CredentialsTest : public testing::Test {
 protected:
  CredentialsTest() {
    grpc::ServerBuilder builder;
    add_tls_port(builder, address_, credentials_);
    builder.RegisterService(&service_);
    server_ = builder.BuildAndStart();
  }

  // Returns the caller's key as the server saw it, or nothing if the call fails.
  std::optional<std::string> call_server(const PublicKey& expected_server_key) {
    grpc::ClientContext context;
    v1::GetReplicaStatusResponse response;
    const auto stub = v1::Ledger::NewStub(create_pinned_channel(address_, expected_server_key, client_key_));
    if (!stub->GetReplicaStatus(&context, {}, &response).ok()) return std::nullopt;
    return response.role();
  }

  SigningKey server_key_ = SigningKey::generate_key();
  SigningKey client_key_ = SigningKey::generate_key();
  std::string address_ = fmt::format("127.0.0.1:{}", find_free_ports(1).front());
  std::shared_ptr<ReloadableServerCredentials> credentials_ =
      std::make_shared<ReloadableServerCredentials>(issue_server_identity(server_key_));
  CallerRecorder service_;
  std::unique_ptr<grpc::Server> server_;
};

TEST_F(CredentialsTest, ServerSeesCallerKey) {
  EXPECT_EQ(call_server(server_key_.get_public_key()), to_hex(client_key_.get_public_key()));
}

TEST_F(CredentialsTest, ClientRejectsOtherServerKey) {
  EXPECT_EQ(call_server(SigningKey::generate_key().get_public_key()), std::nullopt);
}

TEST_F(CredentialsTest, NewConnectionsUseReplacedIdentity) {
  const SigningKey next_key = SigningKey::generate_key();
  credentials_->replace_identity(issue_server_identity(next_key));
  EXPECT_NE(call_server(next_key.get_public_key()), std::nullopt);
  EXPECT_EQ(call_server(server_key_.get_public_key()), std::nullopt);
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
