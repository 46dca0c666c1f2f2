#pragma once

// Mutual TLS for gRPC, in which each side is identified by its Ed25519 key (see tls/certificates.h).

#include <grpcpp/grpcpp.h>

#include <memory>
#include <mutex>
#include <optional>

#include "receipt/configuration.h"
#include "tls/certificates.h"

namespace lemark {

// Sets process-wide options of gRPC and Abseil. create_pinned_channel and add_tls_port call it.
void configure_grpc_runtime();

// Returns a channel with its own TCP connection to `address` (host:port). The handshake fails unless
// the server holds the private half of `server_key`. The channel reconnects within 250 ms.
std::shared_ptr<grpc::Channel> create_pinned_channel(const std::string& address, const PublicKey& server_key,
                                                     const SigningKey& own_key);
std::shared_ptr<grpc::Channel> create_replica_channel(const ReplicaRecord& replica,
                                                      const SigningKey& own_key);

// Requires a client certificate and accepts any: each RPC must authorise get_caller_key.
class ReloadableServerCredentials : public grpc::ServerCredentials {
 public:
  explicit ReloadableServerCredentials(TlsIdentity identity);

  // New connections use `identity`. Open connections are unaffected. Thread-safe.
  void replace_identity(TlsIdentity identity);

 private:
  void SetAuthMetadataProcessor(const std::shared_ptr<grpc::AuthMetadataProcessor>& processor) override;
  int AddPortToServer(const std::string& address, grpc_server* server) override;
  std::optional<TlsIdentity> take_new_identity();

  std::mutex mutex_;
  std::optional<TlsIdentity> new_identity_;
};

// Makes `builder` listen exclusively on `address`, with the keepalive policy that the channels above
// expect. `credentials` must outlive the server.
void add_tls_port(grpc::ServerBuilder& builder, const std::string& address,
                  const std::shared_ptr<ReloadableServerCredentials>& credentials);

// A client states the latest configuration number that it knows, so that a replica which lags behind it
// does not mistake a new key for an unauthorised one.
void set_configuration_number(grpc::ClientContext& context, uint64_t number);
// Returns 0 if the client stated none.
uint64_t get_configuration_number(const grpc::ServerContextBase& context);

// The key whose possession the caller proved in the handshake. Empty if it is not an Ed25519 key.
std::optional<PublicKey> get_caller_key(const grpc::ServerContextBase& context);

}  // namespace lemark
