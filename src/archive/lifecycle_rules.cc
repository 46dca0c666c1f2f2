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
// The children of a Rule that only name it or select objects. Google's syntax has Condition.
constexpr std::array<std::string_view, 5> selection_names = {"ID", "Status", "Prefix", "Filter", "Condition"};
// These actions never affect the current version of an object.
constexpr std::array<std::string_view, 4> noncurrent_action_names = {
    "AbortIncompleteMultipartUpload", "NoncurrentVersionExpiration", "NoncurrentVersionTransition",
    "ExpiredObjectDeleteMarker"};

bool is_online_class(std::string_view name) { return std::ranges::count(online_storage_classes, name) > 0; }

// An action that is not known to keep the current version readable counts as a deletion.
bool is_harmless_action(const pugi::xml_node& action) {
  const std::string_view name = action.name();
  if (name == "Transition") return is_online_class(action.child_value("StorageClass"));
  if (name == "SetStorageClass") return is_online_class(action.child_value());
  if (name == "Expiration" || name == "Action")
    return action.first_child() && std::ranges::all_of(action.children(), is_harmless_action);
  return std::ranges::count(noncurrent_action_names, name) > 0;
}

bool is_harmless_rule(const pugi::xml_node& rule) {
  if (std::string_view(rule.child_value("Status")) == "Disabled") return true;
  // Google's condition that selects only noncurrent versions.
  if (rule.select_node("Condition[IsLive = 'false']")) return true;
  return std::ranges::all_of(rule.children(), [](const pugi::xml_node& child) {
    return std::ranges::count(selection_names, child.name()) > 0 || is_harmless_action(child);
  });
}

// A prefix in any other position, such as below Not, may exclude keys instead of selecting them.
std::vector<std::string> list_key_prefixes(const pugi::xml_node& rule) {
  std::vector<std::string> prefixes;
  for (const pugi::xpath_node& match :
       rule.select_nodes("Prefix | Filter/Prefix | Filter/And/Prefix | Condition/MatchesPrefix"))
    prefixes.emplace_back(match.node().child_value());
  if (prefixes.empty()) prefixes.emplace_back();
  return prefixes;
}

}  // namespace

std::vector<ExpirationRule> parse_expiration_rules(ByteView response_body) {
  pugi::xml_document document;
  const bool is_complete = document.load_buffer(response_body.data(), response_body.size());
  // A server that ignores the query parameter lists the bucket, so it accepts no rules either.
  if (is_complete && document.child("ListBucketResult")) return {};
  const pugi::xml_node configuration = document.child("LifecycleConfiguration");
  if (!is_complete || !configuration)
    throw_error(ErrorCode::unavailable, "the response is no LifecycleConfiguration");
  std::vector<ExpirationRule> rules;
  for (const pugi::xml_node& rule : configuration.children()) {
    const std::string_view name = rule.name();
    if (name == "Rule") {
      if (is_harmless_rule(rule)) continue;
      for (std::string& prefix : list_key_prefixes(rule))
        rules.push_back({rule.child_value("ID"), std::move(prefix)});
    } else if (name != "ExpiryUpdatedAt") {  // MinIO adds that time.
      rules.push_back({std::string(name), ""});
    }
  }
  return rules;
}

}  // namespace lemark
