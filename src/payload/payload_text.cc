#include "payload/payload_text.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>
#include <optional>

#include "common/error.h"

namespace lemark {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view white_space = " \t\r\n";
constexpr std::string_view declaration_start = "<?xml";
// "<?xm", as appendix F of XML 1.0 lists it.
constexpr std::string_view ebcdic_declaration_start = "\x4C\x6F\xA7\x94";

// Encoding names are in lower case, without hyphens and underscores.
constexpr std::string_view single_byte_encodings[] = {
    "usascii",     "ascii",       "latin1",      "latin2",      "latin3",      "latin4",      "latin5",
    "latin6",      "latin7",      "latin8",      "latin9",      "latin10",     "iso88591",    "iso88592",
    "iso88593",    "iso88594",    "iso88595",    "iso88596",    "iso88597",    "iso88598",    "iso88599",
    "iso885910",   "iso885911",   "iso885913",   "iso885914",   "iso885915",   "iso885916",   "iso88598i",
    "windows874",  "windows1250", "windows1251", "windows1252", "windows1253", "windows1254", "windows1255",
    "windows1256", "windows1257", "windows1258", "cp874",       "cp1250",      "cp1251",      "cp1252",
    "cp1253",      "cp1254",      "cp1255",      "cp1256",      "cp1257",      "cp1258",      "ibm437",
    "ibm850",      "ibm852",      "ibm858",      "ibm866",      "cp437",       "cp850",       "cp852",
    "cp858",       "cp866",       "koi8r",       "koi8u",       "tis620",      "macintosh",   "macroman"};
// These too spell each ASCII letter only as its byte, apart from zero bytes.
constexpr std::string_view multibyte_encodings[] = {
    "utf8",       "utf16",       "utf16le",      "utf16be",      "utf32",      "utf32le",    "utf32be",
    "ucs2",       "ucs4",        "iso10646ucs2", "iso10646ucs4", "big5",       "big5hkscs",  "eucjp",
    "euckr",      "euctw",       "gb2312",       "gb18030",      "gbk",        "shiftjis",   "sjis",
    "windows31j", "ksc56011987", "windows932",   "windows936",   "windows949", "windows950", "cp932",
    "cp936",      "cp949",       "cp950",        "ms932",        "ms936",      "ms949",      "ms950"};

bool is_listed(std::span<const std::string_view> names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

bool skip_white_space(std::string_view& text) {
  const size_t size = std::min(text.find_first_not_of(white_space), text.size());
  text.remove_prefix(size);
  return size > 0;
}

bool skip_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

// Consumes `= "value"`. Returns the value in lower case and without hyphens and underscores.
std::optional<std::string> read_declared_value(std::string_view& text) {
  skip_white_space(text);
  if (!skip_prefix(text, "=")) return std::nullopt;
  skip_white_space(text);
  if (!text.starts_with('"') && !text.starts_with('\'')) return std::nullopt;
  std::string value;
  size_t offset = 1;
  for (;
       offset < text.size() && (absl::ascii_isalnum(text[offset]) || "._-"sv.find(text[offset]) != text.npos);
       ++offset) {
    if (text[offset] != '-' && text[offset] != '_') value += absl::ascii_tolower(text[offset]);
  }
  if (offset == text.size() || text[offset] != text.front()) return std::nullopt;
  text.remove_prefix(offset + 1);
  return value;
}

// A file can hold several documents, so every declaration counts.
bool declares_unknown_encoding(std::string_view text) {
  for (size_t offset = text.find(declaration_start); offset != text.npos;
       offset = text.find(declaration_start)) {
    text.remove_prefix(offset + declaration_start.size());
    std::string_view declaration = text.substr(0, text.find_first_of("<>"));
    if (!skip_white_space(declaration)) continue;
    constexpr std::string_view keyword = "encoding";
    for (size_t start = declaration.find(keyword); start != text.npos; start = declaration.find(keyword)) {
      declaration.remove_prefix(start + keyword.size());
      const std::string name = read_declared_value(declaration).value_or("");
      if (!is_listed(single_byte_encodings, name) && !is_listed(multibyte_encodings, name)) return true;
    }
  }
  return false;
}

bool has_tag(std::string_view text, std::string_view name) {
  for (size_t offset = text.find(name, 1); offset != text.npos; offset = text.find(name, offset + 1)) {
    if (text[offset - 1] == '<' || text[offset - 1] == ':') return true;
  }
  return false;
}

[[noreturn]] void throw_encoding_error() {
  throw_error(ErrorCode::invalid_argument,
              "it is not XML 1.0 in correctly declared UTF-8, UTF-16, ISO 8859 or Windows-125x");
}

// Consumes the XML declaration, if there is one. Returns its encoding, or "".
std::string read_declaration(std::string_view& text) {
  std::string_view rest = text;
  if (!skip_prefix(rest, declaration_start) || !skip_white_space(rest)) return "";
  if (!skip_prefix(rest, "version") || read_declared_value(rest) != "1.0") throw_encoding_error();
  std::string encoding;
  bool has_separator = skip_white_space(rest);
  if (has_separator && skip_prefix(rest, "encoding")) {
    encoding = read_declared_value(rest).value_or("");
    if (encoding.empty()) throw_encoding_error();
    has_separator = skip_white_space(rest);
  }
  if (has_separator && skip_prefix(rest, "standalone")) {
    const std::optional<std::string> value = read_declared_value(rest);
    if (value != "yes" && value != "no") throw_encoding_error();
    skip_white_space(rest);
  }
  if (!skip_prefix(rest, "?>")) throw_encoding_error();
  text = rest;
  return encoding;
}

// The parser refuses surrogates and code points beyond U+10FFFF.
std::u32string decode_utf8(ByteView bytes) {
  constexpr char32_t min_code_points[] = {0, 0, 0x80, 0x800, 0x10000};
  std::u32string text;
  text.reserve(bytes.size());
  for (size_t offset = 0; offset < bytes.size();) {
    const auto size = static_cast<size_t>(std::countl_one(bytes[offset]));
    if (size == 1 || size > 4 || size > bytes.size() - offset) throw_encoding_error();
    char32_t code_point = bytes[offset++] & (0x7FU >> size);
    for (size_t count = 1; count < size; ++count) {
      if (std::countl_one(bytes[offset]) != 1) throw_encoding_error();
      code_point = code_point << 6 | (bytes[offset++] & 0x3FU);
    }
    if (code_point < min_code_points[size]) throw_encoding_error();
    text += code_point;
  }
  return text;
}

std::u32string decode_utf16(ByteView bytes, bool is_big_endian) {
  if (bytes.size() % 2 != 0) throw_encoding_error();
  std::u32string text;
  for (size_t offset = 0; offset < bytes.size(); offset += 2) {
    const char32_t unit =
        bytes[offset + (is_big_endian ? 0 : 1)] << 8 | bytes[offset + (is_big_endian ? 1 : 0)];
    if (unit >> 10 == 0xDC00 >> 10 && !text.empty() && text.back() >> 10 == 0xD800 >> 10) {
      text.back() = 0x10000 + ((text.back() & 0x3FF) << 10 | (unit & 0x3FF));
    } else {
      text += unit;
    }
  }
  return text;
}

std::u32string decode_utf16_message(ByteView payload, bool is_big_endian) {
  std::u32string text = decode_utf16(payload, is_big_endian);
  if (text.starts_with(U'\uFEFF')) text.erase(0, 1);
  std::string ascii_prefix;
  for (size_t offset = 0; offset < text.size() && text[offset] < 0x80; ++offset)
    ascii_prefix += static_cast<char>(text[offset]);
  std::string_view rest = ascii_prefix;
  const std::string encoding = read_declaration(rest);
  if (!encoding.empty() && encoding != "utf16" && encoding != (is_big_endian ? "utf16be" : "utf16le"))
    throw_encoding_error();
  return text.substr(ascii_prefix.size() - rest.size());
}

}  // namespace

bool is_payment_message(ByteView payload) {
  const std::string_view bytes = to_string_view(payload);
  if (bytes.starts_with(ebcdic_declaration_start)) return true;
  // This leaves the ASCII characters of UTF-16, and what a parser reads that skips invalid bytes.
  std::string text(bytes);
  std::erase_if(text, [](char byte) {
    return !absl::ascii_isprint(byte) && white_space.find(byte) == white_space.npos;
  });
  // An entity could hide the message's name.
  if (has_tag(text, "FIToFICstmrCdtTrf") || has_tag(text, "FICdtTrf") || has_tag(text, "FinInstnCdtTrf") ||
      (has_tag(text, "CdtTrfTxInf") && has_tag(text, "IntrBkSttlmAmt")) || text.find("<!ENTITY") != text.npos)
    return true;
  std::string_view document = text;
  skip_white_space(document);
  return document.starts_with('<') &&
         (bytes.find(ebcdic_declaration_start) != bytes.npos || declares_unknown_encoding(document));
}

std::u32string decode_message_text(ByteView payload) {
  std::string_view bytes = to_string_view(payload);
  const bool is_big_endian = bytes.starts_with("\xFE\xFF") || bytes.starts_with("\0<"sv);
  if (is_big_endian || bytes.starts_with("\xFF\xFE") || bytes.starts_with("<\0"sv))
    return decode_utf16_message(payload, is_big_endian);
  const bool has_byte_order_mark = skip_prefix(bytes, "\xEF\xBB\xBF");
  const std::string encoding = read_declaration(bytes);
  const ByteView content = to_byte_view(bytes);
  if (encoding.empty() || encoding == "utf8") return decode_utf8(content);
  if (has_byte_order_mark || !is_listed(single_byte_encodings, encoding)) throw_encoding_error();
  // Only ASCII is compared, which these encodings share with Latin-1.
  return {content.begin(), content.end()};
}

}  // namespace lemark
