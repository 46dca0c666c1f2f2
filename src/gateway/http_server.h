#pragma once

#include <filesystem>
#include <memory>

#include "gateway/http_message.h"

namespace lemark {

struct HttpServerOptions {
  std::string address = "127.0.0.1";
  uint16_t port = 8480;  // 0 selects a free port.
  std::filesystem::path token_path;
  // PEM files. They are required unless `address` is a loopback address.
  std::filesystem::path certificate_path;
  std::filesystem::path private_key_path;
  size_t thread_count = 4;
  std::function<void(HttpStatus)> count_response;  // Called for every response, on any HTTP thread.
};

// An HTTP/1.1 server that passes only authenticated requests to its handler, apart from health_target and
// metrics_target. Connections, request sizes and the total size of the requests in progress are bounded.
class HttpServer {
 public:
  // Listens on return. Throws Error if the address or the TLS files are unusable.
  explicit HttpServer(const HttpServerOptions& options);
  ~HttpServer();

  std::string get_url() const;
  // Returns after SIGINT or SIGTERM. A responder may be called until the server is destroyed.
  void serve_until_signal(HttpHandler handler);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace lemark
