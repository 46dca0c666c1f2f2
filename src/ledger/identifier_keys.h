#pragma once

// Hashes the texts that ElementScanner returns. Execution depends on these hashes.

#include "ledger/element_scanner.h"
#include "receipt/batch.h"

namespace lemark {

uint64_t hash_text(std::string_view text, uint64_t seed);
// Returns TransactionKeys::message_key.
ShortDigest hash_message_id(std::string_view debtor_account, std::string_view message_id);
// Returns TransactionKeys::transaction_id_key.
ShortDigest hash_transaction_id(const TransferFields& fields, std::string_view transaction_id);
// False for "" and for a placeholder.
bool is_identifier(std::string_view text);

// Returns a hash of the child `name` of PmtId, 0 unless is_identifier, or nothing if it is unreadable.
std::optional<ShortDigest> scan_identifier_key(const ElementScanner& scanner, std::string_view name);
// Returns a hash of IntrBkSttlmDt, or 0 without a readable one.
ShortDigest scan_settlement_date_key(const ElementScanner& scanner);

}  // namespace lemark
