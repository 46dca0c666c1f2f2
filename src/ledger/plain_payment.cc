#include "ledger/plain_payment.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <xxhash.h>

#include "common/substring_search.h"

namespace lemark {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view xml_white_space = " \t\r\n";
// White space, and the bytes of the byte order marks of UTF-8, UTF-16 and UTF-32.
constexpr std::string_view xml_leading_bytes = " \t\r\n\xEF\xBB\xBF\xFE\xFF\0"sv;
// "<?xm" in EBCDIC, as appendix F of XML 1.0 lists it.
constexpr std::string_view ebcdic_declaration_start = "\x4C\x6F\xA7\x94";

uint64_t hash_text(std::string_view text, uint64_t seed) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

// Returns the offset after the next `name` that can begin the local name of a start tag or an end tag.
size_t find_tag_name_end(std::string_view text, std::string_view name, size_t offset = 1) {
  for (offset = find_substring(text, name, offset); offset != text.npos;
       offset = find_substring(text, name, offset + 1)) {
    if ("<:/"sv.find(text[offset - 1]) != text.npos) return offset + name.size();
  }
  return text.npos;
}

// True if each ASCII character of the documents in `text`, which has no zero byte, is spelled as its byte.
bool has_ascii_compatible_encoding(std::string_view text) {
  if (text.find(ebcdic_declaration_start) != text.npos) return false;
  for (size_t offset = text.find("?xml"); offset != text.npos; offset = text.find("?xml")) {
    text.remove_prefix(offset + 1);
    const std::string_view declaration = text.substr(0, text.find('?'));
    const size_t quote_offset = declaration.find_first_of("\"'", declaration.find("encoding"));
    if (quote_offset == text.npos) continue;
    std::string name(declaration.substr(quote_offset + 1));
    absl::AsciiStrToLower(&name);
    constexpr std::string_view prefixes[] = {"utf-8", "utf-16", "us-ascii", "iso-8859-", "windows-125"};
    if (std::ranges::none_of(prefixes, [&](std::string_view prefix) { return name.starts_with(prefix); }))
      return false;
  }
  return true;
}

std::string_view remove_white_space(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(xml_white_space) + 1);
  return text.empty() ? text : text.substr(text.find_first_not_of(xml_white_space));
}

// Returns the text of the element `name`, "" without one, or nothing if only a parser can read it.
// XML cannot escape a name. So if `text` has the name just twice, no other element can have it.
std::optional<std::string_view> scan_element(std::string_view text, std::string_view name) {
  const size_t start_tag_offset = find_tag_name_end(text, name);
  if (start_tag_offset == text.npos) return "";
  const size_t end_tag_offset = find_tag_name_end(text, name, start_tag_offset);
  if (end_tag_offset == text.npos || find_tag_name_end(text, name, end_tag_offset) != text.npos ||
      text[start_tag_offset] != '>')
    return std::nullopt;
  const std::string_view content = text.substr(start_tag_offset + 1);
  const std::string_view value = content.substr(0, content.find('<'));
  if (!content.substr(value.size()).starts_with("</")) return std::nullopt;
  const auto is_literal = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '&'; };
  if (!std::ranges::all_of(remove_white_space(value), is_literal)) return std::nullopt;
  return remove_white_space(value);
}

ShortDigest scan_message_key(std::string_view debtor_account, std::string_view text) {
  const std::optional<std::string_view> message_id = scan_element(text, "MsgId");
  if (!message_id) return unknown_message_key;
  // It equals TransactionKeys::message_key.
  return message_id->empty() ? 0 : hash_text(*message_id, hash_text(debtor_account, 0));
}

// Execution depends on this list, so it must not follow a change of is_placeholder in the tools.
bool is_identifier(std::string_view text) {
  constexpr std::array placeholders{"", "NOTPROVIDED", "NOT PROVIDED", "NONREF", "NOREF", "N/A"};
  return std::ranges::none_of(placeholders, [&](const char* placeholder) {
    return absl::EqualsIgnoreCase({text.data(), text.size()}, placeholder);
  });
}

}  // namespace

Fingerprint compute_plain_fingerprint(std::string_view debtor_account, uint64_t amount_minor,
                                      std::string_view currency) {
  return {FingerprintKind::values, hash_text(currency, hash_text(debtor_account, amount_minor)) | 1};
}

PermanentKey compute_unknown_message_flag_key(const TransferFields& fields) {
  return compute_flag_key(
      fields.member, compute_plain_fingerprint(fields.debtor_account, fields.amount_minor, fields.currency));
}

std::optional<ShortDigest> scan_plain_payload(std::string_view debtor_account, std::string_view payload) {
  if (payload.starts_with(ebcdic_declaration_start)) return unknown_message_key;
  const size_t start_offset = payload.find_first_not_of(xml_leading_bytes);
  if (start_offset == payload.npos || payload[start_offset] != '<') return std::nullopt;
  const bool has_wide_characters = payload.find('\0') != payload.npos;
  std::string narrow_text;
  if (has_wide_characters) {
    std::ranges::remove_copy(payload, std::back_inserter(narrow_text), '\0');
    payload = narrow_text;
  }
  if (!has_ascii_compatible_encoding(payload)) return unknown_message_key;
  if (find_tag_name_end(payload, "CdtTrfTxInf") == payload.npos) return std::nullopt;
  return has_wide_characters ? unknown_message_key : scan_message_key(debtor_account, payload);
}

ShortDigest scan_transaction_id_key(const TransferFields& fields, std::string_view payload) {
  const std::string_view transaction_id = scan_element(payload, "TxId").value_or("");
  if (!is_identifier(transaction_id)) return 0;
  const std::string money =
      fmt::format("{} {} {}", fields.debtor_account, fields.amount_minor, fields.currency);
  return hash_text(transaction_id, hash_text("TxId", hash_text(money, 0))) >> 1 | 1;
}

std::optional<ShortDigest> scan_identifier_key(std::string_view payload, std::string_view name) {
  const std::optional<std::string_view> text = scan_element(payload, name);
  if (!text || payload.find('\0') != payload.npos) return std::nullopt;
  return is_identifier(*text) ? hash_text(*text, 0) >> 1 | 1 : 0;
}

// The transaction's date follows that of the group header, and takes precedence.
ShortDigest scan_settlement_date_key(std::string_view payload) {
  constexpr std::string_view name = "IntrBkSttlmDt>";
  ShortDigest key = 0;
  for (size_t offset = find_tag_name_end(payload, name); offset != payload.npos;
       offset = find_tag_name_end(payload, name, offset)) {
    const std::string_view date =
        remove_white_space(payload.substr(offset, payload.find('<', offset) - offset));
    if (!date.empty()) key = hash_text(date, 0);
  }
  return key;
}

std::optional<ShortDigest> scan_plain_payment(const BatchItem& item) {
  if (item.condition.identity || item.fields.operation != Operation::transfer) return std::nullopt;
  return scan_plain_payload(item.fields.debtor_account, to_string_view(item.payload));
}

}  // namespace lemark
