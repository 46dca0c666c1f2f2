#pragma once

#include <nlohmann/json.hpp>

#include "common/text.h"
#include "payload/payload_check.h"

namespace lemark {

// Adds `payload_base64` to the report of a feed's entry, or `payload_mismatch` instead if the verified
// `payload` contradicts the transfer, so that nobody books it. Without a `payload`, adds `payload_lost`.
inline void add_payload_report(const ConfigurationHistory& history,
                               const Configuration& certifying_configuration, const Leaf& leaf,
                               std::optional<ByteView> payload, nlohmann::ordered_json& report) {
  if (!payload) {
    report["payload_lost"] = true;
    return;
  }
  const PayloadCheck check = check_payload(history, certifying_configuration, leaf, *payload);
  if (check.mismatch.empty()) {
    report["payload_base64"] = to_base64(*payload);
  } else {
    report["payload_mismatch"] = check.mismatch;
  }
}

}  // namespace lemark
