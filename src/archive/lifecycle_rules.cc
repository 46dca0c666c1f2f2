#include "archive/lifecycle_rules.h"

#include <algorithm>
#include <array>
#include <pugixml.hpp>

#include "common/error.h"

namespace lemark {
namespace {

// An object in another class, such as GLACIER, may need a restore request and hours before it can be read.
// INTELLIGENT_TIERING can have such tiers too.
constexpr std::array<std::string_view, 7> online_storage_classes = {
    "STANDARD", "STANDARD_IA", "ONEZONE_IA", "GLACIER_IR", "REDUCED_REDUNDANCY", "NEARLINE", "COLDLINE"};

bool has_offline_transition(const pugi::xml_node& rule) {
  for (const pugi::xml_node& transition : rule.children("Transition")) {
    if (std::ranges::count(online_storage_classes, transition.child_value("StorageClass")) == 0) return true;
  }
  return false;
}

}  // namespace

std::vector<ExpirationRule> parse_expiration_rules(ByteView response_body) {
  pugi::xml_document document;
  const bool is_complete = document.load_buffer(response_body.data(), response_body.size());
  const pugi::xml_node configuration = document.child("LifecycleConfiguration");
  if (!is_complete || !configuration)
    throw_error(ErrorCode::unavailable, "the response is no LifecycleConfiguration");
  std::vector<ExpirationRule> rules;
  for (const pugi::xpath_node& match : configuration.select_nodes("Rule[not(Status = 'Disabled')]")) {
    const pugi::xml_node rule = match.node();
    if (rule.select_node("Expiration/Days | Expiration/Date | AllVersionsExpiration") ||
        has_offline_transition(rule))
      rules.push_back({rule.child_value("ID"), rule.select_node(".//Prefix").node().child_value()});
  }
  return rules;
}

}  // namespace lemark
