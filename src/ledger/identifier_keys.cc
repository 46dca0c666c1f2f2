#include "ledger/identifier_keys.h"

#include <absl/strings/match.h>
#include <xxhash.h>

namespace lemark {

uint64_t hash_text(std::string_view text, uint64_t seed) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

ShortDigest hash_message_id(std::string_view debtor_account, std::string_view message_id) {
  return message_id.empty() ? 0 : hash_text(message_id, hash_text(debtor_account, 0));
}

ShortDigest hash_transaction_id(const TransferFields& fields, std::string_view transaction_id) {
  if (!is_identifier(transaction_id)) return 0;
  const std::string money =
      fmt::format("{} {} {}", fields.debtor_account, fields.amount_minor, fields.currency);
  return hash_text(transaction_id, hash_text("TxId", hash_text(money, 0))) >> 1 | 1;
}

// Execution depends on this list, so it must not follow a change of is_placeholder in the tools.
bool is_identifier(std::string_view text) {
  constexpr std::array placeholders{"", "NOTPROVIDED", "NOT PROVIDED", "NONREF", "NOREF", "N/A"};
  return std::ranges::none_of(placeholders, [&](const char* placeholder) {
    return absl::EqualsIgnoreCase({text.data(), text.size()}, placeholder);
  });
}

std::optional<ShortDigest> scan_identifier_key(const ElementScanner& scanner, std::string_view name) {
  const std::optional<std::string> text = scanner.scan_payment_id(name);
  if (!text) return std::nullopt;
  return is_identifier(*text) ? hash_text(*text, 0) >> 1 | 1 : 0;
}

ShortDigest scan_settlement_date_key(const ElementScanner& scanner) {
  const std::string date = scanner.scan_settlement_date().value_or("");
  return date.empty() ? 0 : hash_text(date, 0);
}

}  // namespace lemark
