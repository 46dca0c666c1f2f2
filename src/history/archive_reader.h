#pragma once

#include <atomic>

#include "archive/archive.h"
#include "common/error.h"
#include "history/manifest.h"

namespace lemark {

// Throws an Error if the bytes are not authentic.
using ExtentConsumer = std::function<void(Bytes)>;

// Reads from the archive that answered last, then from the others, and from slow ones last. Thread-safe.
class ArchiveReader {
 public:
  using FailureHandler = std::function<void(const std::string& location, const Error&)>;

  explicit ArchiveReader(std::vector<std::shared_ptr<Archive>> archives) : archives_(std::move(archives)) {}

  const std::vector<std::shared_ptr<Archive>>& get_archives() const { return archives_; }
  // Returns false if `consume_bytes` has accepted no copy.
  bool read_extent(const std::string& name, const Extent& extent, const ExtentConsumer& consume_bytes,
                   const FailureHandler& handle_failure);

 private:
  const std::vector<std::shared_ptr<Archive>> archives_;
  std::atomic<size_t> preferred_index_{0};
};

}  // namespace lemark
