#pragma once

// A member's own program can send a pacs.008 as the payload of a transfer without an identity. Its resend
// through the tools must still find it. Replicas parse no XML, so they derive a coarse identity from the
// transfer's fields and a scan of its bytes, and the search compares the payloads.
//
// Invariant: if the tools read a transaction with a MsgId from a payload, the scan returns either the
// message_key of that transaction or unknown_message_key.

#include "ledger/permanent_keys.h"
#include "receipt/batch.h"

namespace lemark {

// The message_key of a plain payment whose MsgId only an XML parser can read. It stands for any MsgId.
constexpr ShortDigest unknown_message_key = UINT64_MAX;

// It covers only the fields that all TransactionKeys cover, so every resend shares it with its original.
Fingerprint compute_plain_fingerprint(std::string_view debtor_account, uint64_t amount_minor,
                                      std::string_view currency);

// In KeySet::flags once a plain payment with unknown_message_key has had the fingerprint of `fields`.
PermanentKey compute_unknown_message_flag_key(const TransferFields& fields);

// Returns the message_key of a plain payment, or 0 without a MsgId. Returns nothing for any other `payload`.
std::optional<ShortDigest> scan_plain_payload(std::string_view debtor_account, std::string_view payload);

// Returns TransactionKeys::transaction_id_key, or 0 unless `payload` spells one TxId that is no placeholder.
ShortDigest scan_transaction_id_key(const TransferFields& fields, std::string_view payload);
// Returns a hash of the element `name`, 0 if that is absent or a placeholder, or nothing if only an XML
// parser can read it.
std::optional<ShortDigest> scan_identifier_key(std::string_view payload, std::string_view name);
// Returns a hash of IntrBkSttlmDt, or 0 without one.
ShortDigest scan_settlement_date_key(std::string_view payload);

// Like scan_plain_payload, but it returns nothing unless `item` is a transfer without an identity.
std::optional<ShortDigest> scan_plain_payment(const BatchItem& item);

}  // namespace lemark
