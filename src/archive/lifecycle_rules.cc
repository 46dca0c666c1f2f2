#include "archive/lifecycle_rules.h"

#include <pugixml.hpp>

#include "common/error.h"

namespace lemark {

std::vector<ExpirationRule> parse_expiration_rules(ByteView response_body) {
  pugi::xml_document document;
  const bool is_complete = document.load_buffer(response_body.data(), response_body.size());
  const pugi::xml_node configuration = document.child("LifecycleConfiguration");
  if (!is_complete || !configuration)
    throw_error(ErrorCode::unavailable, "the response is no LifecycleConfiguration");
  std::vector<ExpirationRule> rules;
  for (const pugi::xpath_node& match :
       configuration.select_nodes("Rule[not(Status = 'Disabled') and (Expiration/Days or Expiration/Date or "
                                  "AllVersionsExpiration)]")) {
    const pugi::xml_node rule = match.node();
    rules.push_back({rule.child_value("ID"), rule.select_node(".//Prefix").node().child_value()});
  }
  return rules;
}

}  // namespace lemark
