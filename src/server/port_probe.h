#pragma once

#include "http2/client_connection.h"

namespace lemark {

// Acts as a new client of the replica's own port once a second: it connects, verifies the certificate, and
// makes a call that the replica thread answers.
class PortProbe {
 public:
  PortProbe(std::string address, const SigningKey& key);

  void start_probing();
  // Empty if the latest probe succeeded. Thread-safe.
  std::string get_failure() const;

 private:
  void run_probe();

  const http2::ClientOptions options_;
  mutable std::mutex mutex_;
  std::string failure_ = "it is not open yet";
  http2::EventLoop loop_{"port-probe", ThreadClass::computation};
};

}  // namespace lemark
