#pragma once

// Reads the identifiers of a payload for the rules of format version 5. Execution cannot use libxml2, whose
// results depend on its version and on the installed encodings.
//
// Invariant: if the tools read a text for an element of a payload's only transaction, the scanner returns
// that text or nothing. It returns the text of every ASCII identifier in an encoding that extends ASCII, and
// of every identifier in UTF-8, UTF-16 and ISO 8859-1.

#include <optional>
#include <string>
#include <string_view>

namespace lemark {

constexpr std::string_view xml_white_space = " \t\r\n";
// "<?xm" in EBCDIC, as appendix F of XML 1.0 lists it.
constexpr std::string_view ebcdic_declaration_start = "\x4C\x6F\xA7\x94";

std::string_view remove_white_space(std::string_view text);
// Returns the offset after the next `name` that can begin the local name of a start tag or an end tag.
size_t find_tag_name_end(std::string_view text, std::string_view name, size_t offset = 1);

class ElementScanner {
 public:
  // `payload` must outlive the scanner. Each scan takes time linear in its size.
  explicit ElementScanner(std::string_view payload);
  ElementScanner(const ElementScanner&) = delete;
  ElementScanner& operator=(const ElementScanner&) = delete;

  // Each returns the text in UTF-8, "" if the element is absent, or nothing if it is repeated or undecodable.
  std::optional<std::string> scan_message_id() const;
  std::optional<std::string> scan_payment_id(std::string_view name) const;  // A child of PmtId.
  // The transaction's date takes precedence over that of the group header.
  std::optional<std::string> scan_settlement_date() const;

 private:
  std::optional<std::string_view> scan_literal_text(std::string_view name, size_t max_element_count) const;
  // `path` has the local names of the element's nearest ancestors, and then its own.
  std::optional<std::string> decode_text(std::initializer_list<std::string_view> path) const;

  std::string transcoded_text_;  // Of a payload in UTF-16.
  std::string_view text_;
  bool is_readable_ = true;
  bool needs_tokenizer_ = false;  // Markup can hide a tag, or change the encoding.
};

}  // namespace lemark
