#pragma once

#include <filesystem>
#include <future>
#include <mutex>
#include <optional>
#include <string>

namespace lemark {

// Reads the ID of the latest request for a refill, which `adopt-archive` writes from another process.
// Thread-safe.
class RefillProbe {
 public:
  explicit RefillProbe(std::filesystem::path signer_directory)
      : signer_directory_(std::move(signer_directory)) {}

  // Returns "" without a request, and nothing if the read fails or hangs.
  std::optional<std::string> read_request_id();

 private:
  const std::filesystem::path signer_directory_;
  std::mutex mutex_;
  std::future<std::optional<std::string>> hung_read_;
};

}  // namespace lemark
