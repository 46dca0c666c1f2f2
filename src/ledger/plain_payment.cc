#include "ledger/plain_payment.h"

#include <xxhash.h>

namespace lemark {
namespace {

constexpr std::string_view xml_white_space = " \t\r\n";

uint64_t hash_text(std::string_view text, uint64_t seed) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

// Returns the text after the first start tag that ends with `tag_end`, with any namespace prefix.
std::optional<std::string_view> find_element_content(std::string_view text, std::string_view tag_end) {
  for (size_t offset = text.find(tag_end, 1); offset != text.npos; offset = text.find(tag_end, offset + 1)) {
    if (text[offset - 1] == '<' || text[offset - 1] == ':') return text.substr(offset + tag_end.size());
  }
  return std::nullopt;
}

}  // namespace

Fingerprint compute_plain_fingerprint(std::string_view debtor_account, std::string_view creditor_account,
                                      uint64_t amount_minor, std::string_view currency) {
  uint64_t value = amount_minor;
  for (const std::string_view text : {debtor_account, creditor_account, currency})
    value = hash_text(text, value);
  return {FingerprintKind::values, value | 1};
}

std::optional<ShortDigest> scan_plain_payment(const BatchItem& item) {
  if (item.condition.identity || item.fields.operation != Operation::transfer) return std::nullopt;
  const std::string_view text = to_string_view(item.payload);
  // The last three bytes are those of a byte order mark.
  const size_t start = text.find_first_not_of(" \t\r\n\xEF\xBB\xBF");
  if (start == text.npos || text[start] != '<' || !find_element_content(text, "CdtTrfTxInf"))
    return std::nullopt;
  std::string_view message_id = find_element_content(text, "MsgId>").value_or("");
  message_id = message_id.substr(0, message_id.find('<'));
  message_id = message_id.substr(0, message_id.find_last_not_of(xml_white_space) + 1);
  if (message_id.empty()) return 0;
  message_id.remove_prefix(message_id.find_first_not_of(xml_white_space));
  // It equals TransactionKeys::message_key.
  return hash_text(message_id, hash_text(item.fields.debtor_account, 0));
}

}  // namespace lemark
