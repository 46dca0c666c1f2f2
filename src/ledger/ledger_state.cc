#include "ledger/ledger_state.h"

#include <xxhash.h>

#include "common/codec.h"

namespace lemark {

uint64_t compute_configuration_checksum(const ConfigurationState& state) {
  const Bytes encoded = encode_fields(state.configuration, state.pending, state.frozen_keys);
  return XXH3_64bits(encoded.data(), encoded.size());
}

void FrameBoundary::verify_configuration() const {
  require_intact(configuration_checksum == compute_configuration_checksum(*configuration_state),
                 "the configuration");
}

void FrameChanges::update_checksums() {
  end.update_checksum();
  movement_checksum = compute_movement_checksum(movements);
}

void FrameChanges::verify_checksums() const {
  end.verify_checksum();
  require_intact(movement_checksum == compute_movement_checksum(movements),
                 "the list of changes of an uncommitted frame");
}

}  // namespace lemark
