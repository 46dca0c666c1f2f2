#pragma once

// Replicas parse no XML, so a member can attach a pacs.008 for 1,000,000 to a transfer of 0.01. Whoever reads
// a payload therefore compares it with its transfer. docs/formats.md defines the comparison.

#include "payload/payload_text.h"
#include "receipt/batch.h"
#include "receipt/entry_configurations.h"
#include "receipt/leaf.h"

namespace lemark {

struct PayloadCheck {
  bool is_payment_message = false;  // Any other payload is not compared.
  std::string mismatch;             // The contradiction with both values, or empty.
  bool has_compared_agents = true;  // False if the history lacks the BICs of the transfer's configuration.

  // "match", "mismatch", "incomplete" or "unchecked".
  std::string_view get_verdict() const;
  // Throws Error(invalid_argument) for a mismatch.
  void require_no_mismatch() const;
};

// For a transfer that is not sent yet, with the latest `configuration`.
PayloadCheck check_payload(const Configuration& configuration, const Transfer& transfer);
// The caller has verified `payload` against the payload_digest of `leaf`, a transfer whose certificate is one
// of `certifying_configuration`.
PayloadCheck check_payload(const ConfigurationHistory& history, const Configuration& certifying_configuration,
                           const Leaf& leaf, ByteView payload);
// The same for one of many transfers.
PayloadCheck check_payload(const EntryConfigurations& configurations,
                           const Configuration& certifying_configuration, const Leaf& leaf, ByteView payload);

}  // namespace lemark
