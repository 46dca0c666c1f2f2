#pragma once

// Parses the subset of XML 1.0 that docs/formats.md allows in a payment message. libxml2, Expat and browsers
// each accept other documents and build other trees, so all three verifiers implement this grammar.

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace lemark {

// Its names point into the parsed text.
struct MessageElement {
  std::u32string_view name;  // Without a prefix.
  std::optional<size_t> parent_index;
  std::map<std::u32string_view, std::u32string> attributes;  // By their names with prefixes.
  // The runs of text and the CDATA sections that are more than white space, without surrounding white space.
  std::vector<std::u32string> text_parts;
  size_t end_index = 0;  // Of the first element after its descendants.
};

// Returns the elements in document order. `text` is a result of decode_message_text. Throws
// Error(invalid_argument).
std::vector<MessageElement> parse_message(std::u32string_view text);

}  // namespace lemark
