#pragma once

#include <cstddef>
#include <cstdint>

namespace lemark {

struct SnapshotOptions {
  // A leader starts a snapshot after this many entries or bytes of frames. They bound the replay at
  // restart and the references in memory. A checkpoint counts as 20 entries, for its signature check.
  uint64_t interval_entry_count = 400'000;
  uint64_t interval_bytes = uint64_t{512} << 20;
  // A replica fetches a snapshot that is this far beyond its log. It also fetches a nearer one if
  // replication makes no progress.
  uint64_t catch_up_entry_count = 1'000'000;
  // The unit of transfer, at most 4 MiB.
  size_t chunk_bytes = size_t{1} << 20;
};

}  // namespace lemark
