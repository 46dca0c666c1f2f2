#pragma once

#include "ledger/resend_keys.h"

namespace lemark {

// The hashes of one transfer that the rules of version 4 need, and the values of its condition that they read
// for every new payment. Pool threads compute them ahead of execution.
struct TransferKeys {
  RecordKey reference_key;  // The identity key of the normalised reference.
  uint64_t content_tag = 0;
  PermanentKey member_key;  // In KeySet::names once the member has ended its markers.

  std::optional<PermanentKey> message_key;  // Of an identity, or of a plain payment.
  // A plain payment with unknown_message_key stores it, and an identity without a search looks it up.
  std::optional<PermanentKey> unknown_message_flag_key;

  ResendKeys resend_keys;  // Of an identity, or of a plain payment.

  // These are set with has_identity.
  ShortDigest message_digest = 0;
  std::array<PermanentKey, max_fingerprint_count> flag_keys;
  uint8_t fingerprint_count = 0;
  bool is_flagged = false;
  bool has_searched_id = false;

  bool is_permanent = false;  // The reference is a UUID, or the transfer is checked.
  bool forbids_reuse =
      false;  // From version 5 on, its entry makes the reference permanent for every transfer.
  bool is_marker = false;
  bool is_hold = false;
  bool is_reference_list = false;
  bool completes_import = false;
  bool completes_reconciliation = false;

  bool has_identity() const { return fingerprint_count > 0; }
  PermanentKey get_hold_key() const { return to_hold_key(to_permanent_key(reference_key)); }
  std::span<const PermanentKey> get_flag_keys() const { return {flag_keys.data(), fingerprint_count}; }
  // The set in which the key of the reference forbids its reuse. An upgrade imports the key of a reference
  // that was not normalised as a flag too, since its record in the duplicate window has another key.
  KeySet get_reference_set() const { return is_permanent ? KeySet::names : KeySet::flags; }
};

PermanentKey compute_permanent_member_key(std::string_view member);

// Replaces get_content_tag in frames of version 4. It covers the normalised reference and the identity.
uint64_t compute_content_tag(const BatchItem& item);

// `identity_keys` has the compute_identity_key of each transfer of `batches`.
std::vector<TransferKeys> compute_transfer_keys(std::span<const SharedBatch> batches,
                                                std::span<const RecordKey> identity_keys);

// Appends each permanent key on which the execution of the transfer can depend.
void append_required_keys(const TransferKeys& keys, KeyLists& lists);

}  // namespace lemark
