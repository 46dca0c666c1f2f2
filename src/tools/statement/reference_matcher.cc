#include "tools/statement/reference_matcher.h"

#include "api/reference.h"

namespace lemark {
namespace {

std::string to_search_key(std::string_view reference) {
  constexpr std::string_view uuid_prefix = "urn:uuid:";
  std::string key = absl::AsciiStrToLower(normalize_reference(reference));
  if (key.starts_with(uuid_prefix)) key.erase(0, uuid_prefix.size());
  std::erase_if(key, [](char character) { return !absl::ascii_isalnum(character); });
  return key;
}

}  // namespace

ReferenceMatcher::ReferenceMatcher(std::string_view query)
    : normalized_query_(normalize_reference(query)), search_key_(to_search_key(query)) {}

bool ReferenceMatcher::is_similar(std::string_view reference) const {
  return to_search_key(reference) == search_key_;
}

bool ReferenceMatcher::is_same(std::string_view reference) const {
  const std::string normalized = normalize_reference(reference);
  return normalized == normalized_query_ ||
         ((is_uuid(normalized) || is_uuid(normalized_query_)) && is_similar(reference));
}

}  // namespace lemark
