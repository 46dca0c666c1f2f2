#pragma once

#include <cstdint>
#include <string_view>

namespace lemark {

// What a write may use if its volume is full. Each waits until it has enough.
enum class WritePriority : uint8_t {
  deferrable,  // Only free space, and a large write leaves some of that.
  essential,   // Also the reserve file, apart from its last bytes.
  reclaiming,  // Also those, since space is freed after this write.
};

struct SpaceStatus {
  // Names a directory that lacks space, such as "trace". Unless it is empty, the replica refuses writes.
  std::string_view directory_name;
  bool is_full = false;         // The replica then stores only the frames that a commit needs.
  bool is_waiting = false;      // An essential write waits for space.
  uint64_t reserved_bytes = 0;  // Of the reserve file on the data directory's volume.
};

}  // namespace lemark
