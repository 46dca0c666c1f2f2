#pragma once

// The element names of pacs.008.001.02 to .14, pacs.009.001.02 to .13 and head.001.001.01 to .04.

#include <absl/container/flat_hash_set.h>

#include <string_view>

namespace lemark {

using NameSet = absl::flat_hash_set<std::string_view>;

// `names` is separated by spaces, and must outlive the result.
NameSet split_names(std::string_view names);

// The children that an element of this name has in any version. Empty for an element that holds text.
const NameSet& get_child_names(std::string_view element_name);

// Returns "pacs.008" or "pacs.009" for the root element of such a message, and otherwise "".
std::string_view get_message_type(std::string_view element_name);

// Returns the message name that ends `namespace_uri`, such as "camt.056.001.08", or "".
std::string_view find_message_name(std::string_view namespace_uri);

// True for a version 4 UUID in lower case.
bool is_valid_uetr(std::string_view text);

// The length of UTF-8 `text` as a schema counts it.
size_t count_characters(std::string_view text);

// The limit of the type Max35Text.
constexpr size_t max_identifier_length = 35;

// True for a value such as NOTPROVIDED, which identifies nothing.
bool is_placeholder(const std::string& identifier);

}  // namespace lemark
