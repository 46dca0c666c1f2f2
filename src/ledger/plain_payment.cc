#include "ledger/plain_payment.h"

#include <absl/strings/ascii.h>

#include "ledger/identifier_keys.h"

namespace lemark {
namespace {

using namespace std::string_view_literals;

// White space, and the bytes of the byte order marks of UTF-8, UTF-16 and UTF-32.
constexpr std::string_view xml_leading_bytes = " \t\r\n\xEF\xBB\xBF\xFE\xFF\0"sv;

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

// Returns the text of the element `name`, "" without one, or nothing unless it is literal ASCII.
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

// Frames of version 4 depend on this result, so it cannot use ElementScanner.
ShortDigest scan_message_key(std::string_view debtor_account, std::string_view text) {
  const std::optional<std::string_view> message_id = scan_element(text, "MsgId");
  return message_id ? hash_message_id(debtor_account, *message_id) : unknown_message_key;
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

std::optional<ShortDigest> scan_plain_payment(const BatchItem& item) {
  if (item.condition.identity || item.fields.operation != Operation::transfer) return std::nullopt;
  return scan_plain_payload(item.fields.debtor_account, to_string_view(item.payload));
}

}  // namespace lemark
