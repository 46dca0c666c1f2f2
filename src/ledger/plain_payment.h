#pragma once

// A member's own program can send a pacs.008 as the payload of a transfer without an identity. Its resend
// through the tools must still find it. Replicas parse no XML, so they derive a coarse identity from the
// transfer's fields and a scan of its bytes, and the search compares the payloads.

#include "receipt/batch.h"

namespace lemark {

// What all plain payments of one amount between two accounts share.
Fingerprint compute_plain_fingerprint(std::string_view debtor_account, std::string_view creditor_account,
                                      uint64_t amount_minor, std::string_view currency);

// Returns the message_key of a plain payment, or 0 without a MsgId. Returns nothing for any other `item`.
std::optional<ShortDigest> scan_plain_payment(const BatchItem& item);

}  // namespace lemark
