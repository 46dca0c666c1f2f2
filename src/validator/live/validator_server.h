#pragma once

#include "validator/live/live_validator.h"

namespace lemark {

struct ValidatorServerOptions {
  std::filesystem::path genesis_path;
  // Read again when it changes. It may be missing or outdated, because the replicas send the later links.
  std::filesystem::path history_path;
  std::string listen_address;
  std::string metrics_listen_address;  // Empty for no metrics.
  LiveValidatorOptions validation;
};

// Serves the Validator API of proto/lemark/v1/validator.proto, and /metrics and /health over HTTP.
class ValidatorServer {
 public:
  // Throws Error(permission_denied) unless `key` is the validator's, and Error(io_failure) if it cannot
  // listen.
  ValidatorServer(const ValidatorServerOptions& options, const SigningKey& key);
  // Closes the streams.
  ~ValidatorServer();

  LiveValidator& get_validator();
  // Passes the history file to the validator if it has changed.
  void update_membership();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lemark
