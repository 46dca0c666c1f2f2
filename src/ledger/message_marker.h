#pragma once

// Decodes markers. Before release 1.2.0 sent the payments of an ISO 20022 message, it recorded them in
// open_account entries without effect. No later release writes markers, but their records still stop resends.

#include "common/codec.h"
#include "receipt/batch.h"
#include "receipt/payment_identity.h"

namespace lemark {

// A marker's reference is this prefix, the 16 hexadecimal digits of a message key, '/' and a number.
constexpr std::string_view marker_reference_prefix = "lemark-message/";

// The hashes that identify an ISO 20022 transaction apart from its UETR. The first four also cover the
// debtor, the amount and the currency, but not the member that the creditor's BIC resolves to, which can
// change. A marker stores those that tie_fields lists.
struct TransactionKeys {
  int64_t value_key = 0;           // Of the values that no resend changes.
  int64_t transaction_id_key = 0;  // 0 without a TxId, or with a placeholder.
  int64_t date_key = 0;
  int64_t instruction_key = 0;  // Of InstrId and EndToEndId.
  int64_t message_key = 0;      // Of the debtor and MsgId. 0 without a MsgId.
  bool has_instruction_id = false;
  bool has_end_to_end_id = false;
  int64_t creditor_key = 0;  // Of the creditor's account.
  int64_t instructed_agent_key = 0;
  bool has_placeholder_message_id = false;
  bool lacks_settlement_date = false;

  static auto tie_fields(auto& self) {
    return std::tie(self.value_key, self.transaction_id_key, self.date_key, self.instruction_key,
                    self.message_key, self.creditor_key, self.instructed_agent_key);
  }
};

// Returns the most selective fingerprint first. Different TxIds make different payments, unless an InstrId
// or a flag links them.
inline FingerprintList list_fingerprints(const TransactionKeys& keys, bool is_flagged) {
  FingerprintList fingerprints;
  const auto add_fingerprint = [&](FingerprintKind kind, int64_t key, bool is_weak) {
    if (key != 0) fingerprints.push_back({kind, static_cast<ShortDigest>(key), is_weak});
  };
  const bool has_transaction_id = keys.transaction_id_key != 0;
  add_fingerprint(FingerprintKind::transaction_id, keys.transaction_id_key, false);
  add_fingerprint(FingerprintKind::values, keys.value_key, has_transaction_id && !is_flagged);
  add_fingerprint(FingerprintKind::instruction, keys.instruction_key,
                  has_transaction_id && !keys.has_instruction_id);
  return fingerprints;
}

// One transaction of a marker.
struct MarkerRecord {
  std::string reference;
  std::string ledger_reference;  // Its own, or that of its original.
  TransactionKeys keys;
  int64_t payload_key = 0;   // compute_checksum of the payload's digest.
  Timestamp created_at = 0;  // 0 unless the payment was about to be sent.
  bool is_certain = true;    // It equals its original, if it has one.
  bool may_execute = true;
  bool keeps_values = true;
  bool is_unflagged = false;    // It is certain, and its message had no flag.
  bool is_origin = false;       // It had no original.
  bool is_replacement = false;  // `reference` was an unused ledger reference.

  // True for a new payment of a flagged message, whose fingerprints are flag keys.
  bool has_flag_keys() const { return is_origin && !is_unflagged; }

  // The result has no message_digest. A doubtful resend counts as flagged, since its flag is not stored.
  PaymentIdentity get_identity() const {
    const bool is_flagged = has_flag_keys() || (!is_unflagged && reference != ledger_reference);
    // has_instruction_id is not stored. If it was set, the equal fingerprint of a resend is not weak.
    return {.message_key = static_cast<ShortDigest>(keys.message_key),
            .is_flagged = is_flagged,
            .fingerprints = list_fingerprints(keys, is_flagged)};
  }

  static auto tie_fields(auto& self) {
    return std::tie(self.reference, self.ledger_reference, self.keys, self.payload_key, self.created_at,
                    self.is_certain, self.may_execute, self.keeps_values, self.is_unflagged, self.is_origin,
                    self.is_replacement);
  }
};

// The reference of the first marker of a MsgId.
inline std::string format_first_marker_reference(ShortDigest message_key) {
  return fmt::format("{}{:016x}/0", marker_reference_prefix, message_key);
}

inline bool is_marker(Operation operation, std::string_view reference) {
  constexpr size_t separator_offset = marker_reference_prefix.size() + 2 * sizeof(ShortDigest);
  return operation == Operation::open_account && reference.starts_with(marker_reference_prefix) &&
         reference.find_first_not_of("0123456789abcdef", marker_reference_prefix.size()) ==
             separator_offset &&
         reference[separator_offset] == '/';
}

// Returns the records before the first malformed byte, since a member can sign any payload.
inline std::vector<MarkerRecord> decode_marker_records(ByteView payload) {
  constexpr uint8_t payload_version = 1;
  std::vector<MarkerRecord> records;
  if (payload.empty() || payload.front() != payload_version) return records;
  describe_failure([&] {
    for (ByteReader reader(payload.subspan(1)); !reader.get_remaining().empty();)
      records.push_back(reader.read_value<MarkerRecord>());
  });
  return records;
}

}  // namespace lemark
