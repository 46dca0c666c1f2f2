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

// The message_key of a plain payment whose MsgId is not literal ASCII. It stands for any MsgId.
constexpr ShortDigest unknown_message_key = UINT64_MAX;

// It covers only the fields that all TransactionKeys cover, so every resend shares it with its original.
Fingerprint compute_plain_fingerprint(std::string_view debtor_account, uint64_t amount_minor,
                                      std::string_view currency);

// In KeySet::flags once a plain payment with unknown_message_key has had the fingerprint of `fields`.
PermanentKey compute_unknown_message_flag_key(const TransferFields& fields);

// Returns the message_key of a plain payment, or 0 without a MsgId. Returns nothing for any other `payload`.
std::optional<ShortDigest> scan_plain_payload(std::string_view debtor_account, std::string_view payload);

// Like scan_plain_payload, but it returns nothing unless `item` is a transfer without an identity.
std::optional<ShortDigest> scan_plain_payment(const BatchItem& item);

}  // namespace lemark
