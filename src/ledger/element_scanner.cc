#include "ledger/element_scanner.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <tuple>
#include <utility>
#include <vector>

#include "common/substring_search.h"

namespace lemark {
namespace {

using namespace std::string_view_literals;

constexpr size_t npos = std::string_view::npos;
constexpr std::string_view utf8_byte_order_mark = "\xEF\xBB\xBF";
constexpr uint32_t max_code_point = 0x10FFFF;

// Only the ASCII characters of `other` are decoded, and none of `utf7`.
enum class Encoding : uint8_t { utf8, latin1, windows1252, utf7, other };

// `instruction` is the content of a processing instruction. Returns nothing unless it is an XML declaration.
std::optional<Encoding> read_declared_encoding(std::string_view instruction) {
  if (!instruction.starts_with("xml") || instruction.find_first_of(xml_white_space) != 3) return std::nullopt;
  const size_t quote_offset = instruction.find_first_of("\"'", instruction.find("encoding"));
  if (quote_offset == npos) return Encoding::utf8;
  std::string name;
  for (const char byte : instruction.substr(quote_offset + 1)) {
    if (byte == instruction[quote_offset]) break;
    if (absl::ascii_isalnum(byte)) name += absl::ascii_tolower(byte);
  }
  if (name == "utf8" || name.starts_with("utf16")) return Encoding::utf8;
  if (name == "iso88591" || name == "latin1") return Encoding::latin1;
  if (name == "windows1252" || name == "cp1252") return Encoding::windows1252;
  return name.ends_with("utf7") ? Encoding::utf7 : Encoding::other;
}

void append_utf8(uint32_t code_point, std::string& text) {
  constexpr uint32_t lead_bytes[] = {0x00, 0xC0, 0xE0, 0xF0};
  int trail_count = code_point < 0x80 ? 0 : code_point < 0x800 ? 1 : code_point < 0x10000 ? 2 : 3;
  text += static_cast<char>(lead_bytes[trail_count] | code_point >> (6 * trail_count));
  while (trail_count-- > 0) text += static_cast<char>(0x80 | (code_point >> (6 * trail_count) & 0x3F));
}

std::string transcode_utf16(std::string_view bytes, bool is_big_endian) {
  std::string text;
  uint32_t high_surrogate = 0;
  for (size_t offset = 0; offset + 1 < bytes.size(); offset += 2) {
    const uint32_t unit = static_cast<uint8_t>(bytes[offset + (is_big_endian ? 0 : 1)]) << 8 |
                          static_cast<uint8_t>(bytes[offset + (is_big_endian ? 1 : 0)]);
    if (unit >> 10 == 0xD800 >> 10) {
      high_surrogate = unit;
    } else {
      const bool is_low_surrogate = unit >> 10 == 0xDC00 >> 10;
      append_utf8(is_low_surrogate ? 0x10000 + ((high_surrogate & 0x3FF) << 10 | (unit & 0x3FF)) : unit,
                  text);
    }
  }
  return text;
}

// `name` is the text between '&' and ';'.
std::optional<uint32_t> resolve_reference(std::string_view name) {
  constexpr std::pair<std::string_view, char> entities[] = {
      {"amp", '&'}, {"lt", '<'}, {"gt", '>'}, {"apos", '\''}, {"quot", '"'}};
  for (const auto& [entity_name, character] : entities) {
    if (name == entity_name) return character;
  }
  if (!name.starts_with('#')) return std::nullopt;
  const bool is_hexadecimal = name.starts_with("#x");
  name.remove_prefix(is_hexadecimal ? 2 : 1);
  uint32_t code_point = 0;
  const auto [end, error] = std::from_chars(name.begin(), name.end(), code_point, is_hexadecimal ? 16 : 10);
  if (error != std::errc() || end != name.end() || code_point > max_code_point) return std::nullopt;
  return code_point;
}

// Returns false if `bytes` has an undefined reference, or a character that the scanner does not decode.
bool append_characters(std::string_view bytes, Encoding encoding, bool is_cdata, std::string& text) {
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    const auto byte = static_cast<uint8_t>(bytes[offset]);
    if (byte == '&' && !is_cdata) {
      const size_t end_offset = bytes.find(';', offset);
      if (end_offset == npos) return false;
      const std::optional<uint32_t> code_point =
          resolve_reference(bytes.substr(offset + 1, end_offset - offset - 1));
      if (!code_point) return false;
      append_utf8(*code_point, text);
      offset = end_offset;
    } else if (byte == '\r') {
      if (!bytes.substr(offset).starts_with("\r\n")) text += '\n';
    } else if (byte < ' ' && byte != '\t' && byte != '\n') {
      return false;  // ISO 2022 switches its character set with these.
    } else if (byte < 0x80 || encoding == Encoding::utf8) {
      text += bytes[offset];
    } else if (encoding == Encoding::latin1 || (encoding == Encoding::windows1252 && byte >= 0xA0)) {
      append_utf8(byte, text);
    } else {
      return false;
    }
  }
  return true;
}

enum class TokenKind : uint8_t { text, cdata, comment, instruction, start_tag, empty_tag, end_tag };

struct Token {
  TokenKind kind;
  std::string_view content;  // Without the delimiters. For a start tag or an empty tag, the local name.
};

// Consumes the first token of the nonempty `text`. Returns nothing if that is unterminated.
std::optional<Token> read_token(std::string_view& text) {
  if (text.front() != '<') {
    const std::string_view content = text.substr(0, text.find('<'));
    text.remove_prefix(content.size());
    return Token{TokenKind::text, content};
  }
  constexpr std::tuple<TokenKind, std::string_view, std::string_view> delimiters[] = {
      {TokenKind::end_tag, "</", ">"},
      {TokenKind::cdata, "<![CDATA[", "]]>"},
      {TokenKind::comment, "<!--", "-->"},
      {TokenKind::instruction, "<?", "?>"}};
  for (const auto& [kind, prefix, suffix] : delimiters) {
    if (!text.starts_with(prefix)) continue;
    const size_t end_offset = text.find(suffix, prefix.size());
    if (end_offset == npos) return std::nullopt;
    const Token token{kind, text.substr(prefix.size(), end_offset - prefix.size())};
    text.remove_prefix(end_offset + suffix.size());
    return token;
  }
  // The value of an attribute can contain '>'.
  size_t end_offset = 1;
  for (; end_offset < text.size() && text[end_offset] != '>'; ++end_offset) {
    if (text[end_offset] != '"' && text[end_offset] != '\'') continue;
    end_offset = text.find(text[end_offset], end_offset + 1);
    if (end_offset == npos) return std::nullopt;
  }
  if (end_offset == text.size()) return std::nullopt;
  const std::string_view tag = text.substr(1, end_offset - 1);
  text.remove_prefix(end_offset + 1);
  const std::string_view name = tag.substr(0, tag.find_first_of(" \t\r\n/"));
  return Token{tag.ends_with('/') ? TokenKind::empty_tag : TokenKind::start_tag,
               name.substr(name.find(':') + 1)};
}

}  // namespace

std::string_view remove_white_space(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(xml_white_space) + 1);
  return text.empty() ? text : text.substr(text.find_first_not_of(xml_white_space));
}

size_t find_tag_name_end(std::string_view text, std::string_view name, size_t offset) {
  for (offset = find_substring(text, name, offset); offset != npos;
       offset = find_substring(text, name, offset + 1)) {
    if ("<:/"sv.find(text[offset - 1]) != npos) return offset + name.size();
  }
  return npos;
}

ElementScanner::ElementScanner(std::string_view payload) : text_(payload) {
  const bool is_big_endian = payload.starts_with("\xFE\xFF") || payload.starts_with("\0<"sv);
  if (is_big_endian || payload.starts_with("\xFF\xFE") || payload.starts_with("<\0"sv))
    text_ = transcoded_text_ = transcode_utf16(payload, is_big_endian);
  if (text_.starts_with(utf8_byte_order_mark)) text_.remove_prefix(utf8_byte_order_mark.size());
  is_readable_ = text_.find('\0') == npos && find_substring(text_, ebcdic_declaration_start) == npos;
  std::string_view rest = text_;
  if (rest.starts_with("<?")) {
    const std::optional<Token> token = read_token(rest);
    needs_tokenizer_ =
        !token || read_declared_encoding(token->content).value_or(Encoding::utf7) == Encoding::utf7;
  }
  needs_tokenizer_ |= find_substring(rest, "<!") != npos || find_substring(rest, "<?") != npos;
}

// The fast path. XML cannot escape a name, so each element has one of the occurrences of `name`. If these all
// form pairs of tags around literal ASCII, it returns the text of the last pair.
std::optional<std::string_view> ElementScanner::scan_literal_text(std::string_view name,
                                                                  size_t max_element_count) const {
  if (!is_readable_ || needs_tokenizer_) return std::nullopt;
  std::string_view value;
  size_t element_count = 0;
  for (size_t offset = find_tag_name_end(text_, name); offset != npos;
       offset = find_tag_name_end(text_, name, offset)) {
    if (++element_count > max_element_count || !text_.substr(offset).starts_with('>')) return std::nullopt;
    const size_t end_tag_offset = text_.find('<', offset);
    if (end_tag_offset == npos || !text_.substr(end_tag_offset).starts_with("</")) return std::nullopt;
    value = remove_white_space(text_.substr(offset + 1, end_tag_offset - offset - 1));
    const auto is_literal = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '&'; };
    if (value.empty() || !std::ranges::all_of(value, is_literal)) return std::nullopt;
    offset = text_.find('>', end_tag_offset);
    if (offset == npos) return std::nullopt;
  }
  // These repeat names of the transaction, and follow its own elements.
  const std::string_view prefix = text_.substr(0, value.empty() ? 0 : value.data() - text_.data());
  if (find_substring(prefix, "Undrlyg") != npos || find_substring(prefix, "SplmtryData") != npos)
    return std::nullopt;
  return value;
}

std::optional<std::string> ElementScanner::decode_text(std::initializer_list<std::string_view> path) const {
  if (!is_readable_) return std::nullopt;
  Encoding encoding = Encoding::utf8;
  std::vector<std::string_view> open_names;
  std::string value;
  bool is_found = false;
  bool is_inside = false;
  for (std::string_view rest = text_; !rest.empty();) {
    const std::optional<Token> token = read_token(rest);
    if (!token) return std::nullopt;
    const auto [kind, content] = *token;
    if (kind == TokenKind::instruction) {
      encoding = read_declared_encoding(content).value_or(encoding);
      if (encoding == Encoding::utf7) return std::nullopt;
      // The declaration contradicts the bytes of UTF-16.
      if (encoding != Encoding::utf8 && !transcoded_text_.empty()) encoding = Encoding::other;
    } else if (kind == TokenKind::text || kind == TokenKind::cdata) {
      if (is_inside && !append_characters(content, encoding, kind == TokenKind::cdata, value))
        return std::nullopt;
    } else if (kind == TokenKind::start_tag || kind == TokenKind::empty_tag) {
      if (is_inside) return std::nullopt;
      open_names.push_back(content);
      is_inside = open_names.size() >= path.size() &&
                  std::equal(path.begin(), path.end(), open_names.end() - std::ssize(path));
      if (is_inside && std::exchange(is_found, true)) return std::nullopt;
    }
    if (kind == TokenKind::end_tag || kind == TokenKind::empty_tag) {
      if (open_names.empty()) return std::nullopt;
      open_names.pop_back();
      is_inside = false;
    }
  }
  return std::string(remove_white_space(value));
}

std::optional<std::string> ElementScanner::scan_message_id() const {
  if (const auto text = scan_literal_text("MsgId", 1)) return std::string(*text);
  return decode_text({"GrpHdr", "MsgId"});
}

std::optional<std::string> ElementScanner::scan_payment_id(std::string_view name) const {
  if (const auto text = scan_literal_text(name, 1)) return std::string(*text);
  return decode_text({"CdtTrfTxInf", "PmtId", name});
}

std::optional<std::string> ElementScanner::scan_settlement_date() const {
  constexpr std::string_view name = "IntrBkSttlmDt";
  if (const auto text = scan_literal_text(name, 2)) return std::string(*text);
  const std::optional<std::string> date = decode_text({"CdtTrfTxInf", name});
  return date == "" ? decode_text({"GrpHdr", name}) : date;
}

}  // namespace lemark
