#include "payload/message_parser.h"

#include <algorithm>

#include "common/error.h"

namespace lemark {
namespace {

using Text = std::u32string_view;

constexpr Text xml_spaces = U" \t\r\n";
constexpr Text namespace_prefix = U"xmlns:";
constexpr char32_t max_code_point = 0x10FFFF;

void require_well_formed(bool condition) {
  if (!condition) throw_error(ErrorCode::invalid_argument, "it is not one well-formed XML document");
}

bool is_xml_character(char32_t code) {
  if (code < ' ') return xml_spaces.find(code) != Text::npos;
  return code < 0xD800 || (code >= 0xE000 && code < 0xFFFE) || (code >= 0x10000 && code <= max_code_point);
}

bool is_name_start(char32_t code) {
  if (code < 0x80) return code == '_' || ((code | 0x20) >= 'a' && (code | 0x20) <= 'z');
  return (code >= 0xC0 && code < 0x300 && code != 0xD7 && code != 0xF7) || (code >= 0x386 && code < 0x1680) ||
         (code >= 0x3041 && code < 0xD800);
}

bool is_name_character(char32_t code) {
  return is_name_start(code) || (code >= '0' && code <= '9') || code == '.' || code == '-';
}

// `name` is what stands between "&" and ";".
char32_t resolve_reference(Text name) {
  constexpr std::pair<Text, char32_t> entities[] = {
      {U"lt", '<'}, {U"gt", '>'}, {U"amp", '&'}, {U"quot", '"'}, {U"apos", '\''}};
  for (const auto& [entity_name, code] : entities) {
    if (name == entity_name) return code;
  }
  require_well_formed(name.starts_with('#'));
  const bool is_hex = name.starts_with(U"#x");
  char32_t code = 0;
  for (const char32_t digit : name.substr(is_hex ? 2 : 1)) {
    const size_t value = Text(U"0123456789abcdef").find(digit >= 'A' && digit <= 'F' ? digit | 0x20 : digit);
    const char32_t base = is_hex ? 16 : 10;
    require_well_formed(value < base && code <= max_code_point);
    code = code * base + static_cast<char32_t>(value);
  }
  require_well_formed(is_xml_character(code));
  return code;
}

std::u32string resolve_references(Text text) {
  std::u32string result;
  for (size_t start = text.find('&'); start != Text::npos; start = text.find('&')) {
    const size_t end = text.find(';', start);
    require_well_formed(end != Text::npos);
    result.append(text.substr(0, start))
        .push_back(resolve_reference(text.substr(start + 1, end - start - 1)));
    text.remove_prefix(end + 1);
  }
  result += text;
  return result;
}

class MessageParser {
 public:
  explicit MessageParser(Text text) : rest_(text) {}

  std::vector<MessageElement> parse_document() && {
    require_well_formed(std::ranges::all_of(rest_, is_xml_character));
    while (!rest_.empty()) {
      if (rest_.front() != '<') {
        read_text();
      } else if (skip_prefix(U"</")) {
        require_well_formed(!open_tags_.empty() && read_qualified_name() == open_tags_.back().name);
        skip_white_space();
        require_well_formed(skip_prefix(U">"));
        close_element();
      } else if (skip_prefix(U"<!--")) {
        read_until(U"--");
        require_well_formed(skip_prefix(U">"));
      } else if (skip_prefix(U"<![CDATA[")) {
        require_well_formed(!open_tags_.empty());
        add_text(read_until(U"]]>"));
      } else if (skip_prefix(U"<?")) {
        read_processing_instruction();
      } else {
        if (rest_.starts_with(U"<!DOCTYPE")) throw_error(ErrorCode::invalid_argument, "it has a DOCTYPE");
        rest_.remove_prefix(1);
        read_start_tag();
      }
    }
    require_well_formed(!elements_.empty() && open_tags_.empty());
    return std::move(elements_);
  }

 private:
  struct OpenTag {
    Text name;  // With its prefix.
    size_t element_index = 0;
  };

  bool skip_prefix(Text prefix) {
    if (!rest_.starts_with(prefix)) return false;
    rest_.remove_prefix(prefix.size());
    return true;
  }

  Text read_prefix(size_t size) {
    const Text prefix = rest_.substr(0, size);
    rest_.remove_prefix(prefix.size());
    return prefix;
  }

  bool skip_white_space() { return !read_prefix(rest_.find_first_not_of(xml_spaces)).empty(); }

  // Also consumes `terminator`.
  Text read_until(Text terminator) {
    const Text text = read_prefix(rest_.find(terminator));
    require_well_formed(skip_prefix(terminator));
    return text;
  }

  Text read_name() {
    require_well_formed(!rest_.empty() && is_name_start(rest_.front()));
    return read_prefix(std::ranges::find_if_not(rest_, is_name_character) - rest_.begin());
  }

  Text read_qualified_name() {
    const Text start = rest_;
    read_name();
    if (skip_prefix(U":")) read_name();
    return start.substr(0, start.size() - rest_.size());
  }

  void read_processing_instruction() {
    const auto is_same_letter = [](char32_t code, char32_t lower) { return (code | 0x20) == lower; };
    require_well_formed(!std::ranges::equal(read_name(), Text(U"xml"), is_same_letter));
    require_well_formed(skip_white_space() || rest_.starts_with(U"?>"));
    read_until(U"?>");
  }

  void read_text() {
    const Text text = read_prefix(rest_.find('<'));
    if (text.find_first_not_of(xml_spaces) == Text::npos) return;
    require_well_formed(!open_tags_.empty() && text.find(U"]]>") == Text::npos);
    add_text(resolve_references(text));
  }

  void add_text(Text text) {
    const size_t start = text.find_first_not_of(xml_spaces);
    if (start == Text::npos) return;
    elements_[open_tags_.back().element_index].text_parts.emplace_back(
        text.substr(start, text.find_last_not_of(xml_spaces) + 1 - start));
  }

  void read_attribute(MessageElement& element) {
    const Text name = read_qualified_name();
    skip_white_space();
    require_well_formed(skip_prefix(U"="));
    skip_white_space();
    const Text quote = read_prefix(1);
    require_well_formed(quote == U"\"" || quote == U"'");
    const Text value = read_until(quote);
    require_well_formed(value.find('<') == Text::npos &&
                        element.attributes.emplace(name, resolve_references(value)).second);
    if (name.starts_with(namespace_prefix)) ++declaration_counts_[name.substr(namespace_prefix.size())];
  }

  void require_declared_prefix(Text name) {
    const size_t size = name.find(':');
    require_well_formed(size == Text::npos || declaration_counts_[name.substr(0, size)] > 0);
  }

  void read_start_tag() {
    require_well_formed(elements_.empty() || !open_tags_.empty());
    const Text name = read_qualified_name();
    MessageElement& element = elements_.emplace_back();
    element.name = name.substr(name.find(':') + 1);
    if (!open_tags_.empty()) element.parent_index = open_tags_.back().element_index;
    open_tags_.push_back({name, elements_.size() - 1});
    while (skip_white_space() && !rest_.starts_with('/') && !rest_.starts_with('>')) read_attribute(element);
    require_declared_prefix(name);
    for (const auto& [attribute_name, value] : element.attributes) require_declared_prefix(attribute_name);
    if (skip_prefix(U"/>")) return close_element();
    require_well_formed(skip_prefix(U">"));
  }

  void close_element() {
    MessageElement& element = elements_[open_tags_.back().element_index];
    element.end_index = elements_.size();
    for (const auto& [name, value] : element.attributes) {
      if (name.starts_with(namespace_prefix)) --declaration_counts_[name.substr(namespace_prefix.size())];
    }
    open_tags_.pop_back();
  }

  Text rest_;
  std::vector<MessageElement> elements_;
  std::vector<OpenTag> open_tags_;
  std::map<Text, size_t> declaration_counts_{{U"xml", 1}, {U"xmlns", 1}};  // In scope, by namespace prefix.
};

}  // namespace

std::vector<MessageElement> parse_message(std::u32string_view text) {
  return MessageParser(text).parse_document();
}

}  // namespace lemark
