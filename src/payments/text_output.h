#pragma once

// Writes untrusted text so that XML parsers and spreadsheets read it as text.

#include <initializer_list>
#include <string>
#include <string_view>

namespace lemark {

// Appends UTF-8 `text` as character data or as an attribute value in double quotes.
// A control character that XML 1.0 forbids becomes U+FFFD.
void append_xml_text(std::string& output, std::string_view text);
// Appends <name>text</name>, or nothing if `text` is empty.
void append_xml_element(std::string& output, std::string_view name, std::string_view text);

// Appends one RFC 4180 row. A field that a spreadsheet would evaluate as a formula gets a leading
// apostrophe. So does such text after a semicolon, tab or line end. A field that is a negative decimal number
// is left as it is.
void append_csv_row(std::string& output, std::initializer_list<std::string_view> fields);

}  // namespace lemark
