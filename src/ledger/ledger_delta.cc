#include "ledger/ledger_delta.h"

#include <bit>
#include <numeric>

namespace lemark {

uint64_t sum_bytes(ByteView bytes) { return std::accumulate(bytes.begin(), bytes.end(), uint64_t{0}); }

uint64_t compute_movement_checksum(std::span<const Movement> movements) {
  uint64_t checksum = 0;
  for (const Movement& movement : movements) {
    const auto words = std::bit_cast<std::array<uint64_t, 2>>(movement);
    checksum += words[0] + words[1];
  }
  return checksum;
}

void LedgerDelta::verify_checksums() const {
  uint64_t actual_checksum = sum_bytes(opened_accounts);
  for (const std::vector<Movement>& frame_movements : movements)
    actual_checksum += compute_movement_checksum(frame_movements);
  require_intact(actual_checksum == checksum, "the list of changes since the last snapshot");
  tables.references->verify_records();
}

}  // namespace lemark
