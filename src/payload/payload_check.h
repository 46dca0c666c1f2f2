#pragma once

// Replicas parse no XML, so a member can attach a pacs.008 for 1,000,000 to a transfer of 0.01. Whoever reads
// a payload therefore compares it with its transfer. docs/formats.md defines the comparison.

#include "receipt/batch.h"
#include "receipt/configuration.h"

namespace lemark {

struct PayloadCheck {
  bool is_payment_message = false;  // Any other payload is not compared.
  std::string mismatch;             // The contradiction with both values, or empty.

  // "match", "mismatch" or "unchecked".
  std::string_view get_verdict() const;
  // Throws Error(invalid_argument) for a mismatch.
  void require_no_mismatch() const;
};

// `configuration` is that of the transfer's receipt, or the latest for one that is not sent yet.
PayloadCheck check_payload(const Configuration& configuration, const Transfer& transfer);
// The caller has verified `payload` against fields.payload_digest.
PayloadCheck check_payload(const Configuration& configuration, const TransferFields& fields,
                           ByteView payload);

}  // namespace lemark
