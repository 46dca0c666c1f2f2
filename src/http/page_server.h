#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

namespace lemark {

constexpr std::string_view prometheus_content_type = "text/plain; version=0.0.4; charset=utf-8";

struct Page {
  std::string body;
  std::string_view content_type = "text/plain; charset=utf-8";
  unsigned status_code = 200;
};
// Maps a path, such as "/metrics", to the function that builds its page on the server's thread.
using PageTable = std::map<std::string, std::function<Page()>, std::less<>>;

// A read-only HTTP server, without authentication, for metrics, health checks and the status page.
class PageServer {
 public:
  // Serves on `address` (host:port) from its own thread. Throws Error(io_failure) if it cannot listen.
  PageServer(const std::string& address, PageTable pages);
  ~PageServer();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lemark
