#include "rpc/credentials.h"

#include <absl/synchronization/mutex.h>
#include <grpc/grpc_security.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <map>

#include "common/error.h"
#include "common/text.h"
#include "crypto/key_file.h"
#include "rpc/conversions.h"

namespace lemark {
namespace {

constexpr const char* configuration_number_key = "lemark-configuration";
constexpr int initial_reconnect_backoff_ms = 100;
constexpr int max_reconnect_backoff_ms = 200;
// gRPC uses GRPC_ARG_MIN_RECONNECT_BACKOFF_MS as the timeout of one connection attempt.
// It must outlast the handshakes of thousands of simultaneous clients, or all of them time out and repeat.
constexpr int connect_timeout_ms = 20'000;
constexpr int keepalive_interval_ms = 10'000;
constexpr int keepalive_timeout_ms = 10'000;
constexpr size_t max_cached_certificate_count = 4096;

// gRPC's threads outlive main and may be inside a handshake, so OpenSSL must not free its state at exit.
[[maybe_unused]] const int openssl_initialization_status =
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
constexpr int min_resolution_interval_ms = 1000;

// gRPC's default resolver also asks DNS about a name that /etc/hosts defines, which takes seconds where no
// DNS server answers. Only the environment selects getaddrinfo instead, and it is safe to edit before main.
// NOLINTNEXTLINE(concurrency-mt-unsafe)
[[maybe_unused]] const int resolver_selection_status = setenv("GRPC_DNS_RESOLVER", "native", 0);

// Returns the certificate that `create_certificate` made for `key`. Each Creator type has its own cache.
template <typename Creator>
std::string get_cached_certificate(const PublicKey& key, const Creator& create_certificate) {
  thread_local std::map<PublicKey, std::string> certificates;
  if (certificates.size() >= max_cached_certificate_count) certificates.clear();
  std::string& certificate = certificates[key];
  if (certificate.empty()) certificate = create_certificate();
  return certificate;
}

}  // namespace

void configure_grpc_runtime() {
  // Debian's Abseil enables a deadlock detector that serialises every mutex operation.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
}

std::shared_ptr<grpc::Channel> create_pinned_channel(const std::string& address, const PublicKey& server_key,
                                                     const SigningKey& own_key) {
  configure_grpc_runtime();
  const grpc::SslCredentialsOptions options{
      .pem_root_certs = get_cached_certificate(server_key, [&] { return create_trust_anchor(server_key); }),
      .pem_private_key = format_signing_key(own_key),
      .pem_cert_chain = get_cached_certificate(
          own_key.get_public_key(), [&] { return create_party_identity(own_key).certificate_pem; })};
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(std::string(tls_server_name));
  arguments.SetMaxReceiveMessageSize(max_rpc_message_bytes);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, min_resolution_interval_ms);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, initial_reconnect_backoff_ms);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, max_reconnect_backoff_ms);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, connect_timeout_ms);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, keepalive_interval_ms);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, keepalive_timeout_ms);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  return grpc::CreateCustomChannel(address, grpc::SslCredentials(options), arguments);
}

std::shared_ptr<grpc::Channel> create_replica_channel(const ReplicaRecord& replica,
                                                      const SigningKey& own_key) {
  return create_pinned_channel(replica.client_address, replica.public_key, own_key);
}

ReloadableServerCredentials::ReloadableServerCredentials(TlsIdentity identity)
    : new_identity_(std::move(identity)) {}

void ReloadableServerCredentials::replace_identity(TlsIdentity identity) {
  const std::scoped_lock lock(mutex_);
  new_identity_ = std::move(identity);
}

std::optional<TlsIdentity> ReloadableServerCredentials::take_new_identity() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(new_identity_, std::nullopt);
}

void ReloadableServerCredentials::SetAuthMetadataProcessor(
    const std::shared_ptr<grpc::AuthMetadataProcessor>& processor) {
  LEMARK_CHECK(processor == nullptr, "metadata processors are not supported");
}

int ReloadableServerCredentials::AddPortToServer(const std::string& address, grpc_server* server) {
  // gRPC calls this before each handshake.
  const auto fetch_identity = [](void* self, grpc_ssl_server_certificate_config** config) {
    const auto identity = static_cast<ReloadableServerCredentials*>(self)->take_new_identity();
    if (!identity) return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_UNCHANGED;
    const grpc_ssl_pem_key_cert_pair pair{identity->private_key_pem.c_str(),
                                          identity->certificate_pem.c_str()};
    // gRPC requires a root here, but uses only its name, as the issuer to request from clients.
    const TlsIdentity sample_party = create_party_identity(SigningKey::generate_key());
    *config = grpc_ssl_server_certificate_config_create(sample_party.certificate_pem.c_str(), &pair, 1);
    return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_NEW;
  };
  grpc_server_credentials* credentials = grpc_ssl_server_credentials_create_with_options(
      grpc_ssl_server_credentials_create_options_using_config_fetcher(
          GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_BUT_DONT_VERIFY, fetch_identity, this));
  const int port = grpc_server_add_http2_port(server, address.c_str(), credentials);
  grpc_server_credentials_release(credentials);
  return port;
}

void add_tls_port(grpc::ServerBuilder& builder, const std::string& address,
                  const std::shared_ptr<ReloadableServerCredentials>& credentials) {
  configure_grpc_runtime();
  builder.AddListeningPort(address, credentials);
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, keepalive_interval_ms);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, keepalive_timeout_ms);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
}

void set_configuration_number(grpc::ClientContext& context, uint64_t number) {
  if (number > 0) context.AddMetadata(configuration_number_key, std::to_string(number));
}

uint64_t get_configuration_number(const grpc::ServerContextBase& context) {
  const auto entry = context.client_metadata().find(configuration_number_key);
  if (entry == context.client_metadata().end()) return 0;
  return parse_decimal(configuration_number_key, {entry->second.data(), entry->second.size()});
}

std::optional<PublicKey> get_caller_key(const grpc::ServerContextBase& context) {
  // Parsing a certificate costs more than the rest of a unary call.
  thread_local std::map<std::string, std::optional<PublicKey>, std::less<>> keys_by_certificate;

  const auto auth_context = context.auth_context();
  const auto values = auth_context->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  if (values.empty()) return std::nullopt;
  const std::string_view certificate_pem(values.front().data(), values.front().size());
  if (const auto found = keys_by_certificate.find(certificate_pem); found != keys_by_certificate.end()) {
    return found->second;
  }
  if (keys_by_certificate.size() >= max_cached_certificate_count) keys_by_certificate.clear();
  return keys_by_certificate.emplace(certificate_pem, parse_certificate_key(certificate_pem)).first->second;
}

}  // namespace lemark
