// The route /v1/keys. No route changes keys: a stolen token could otherwise add one that outlives it.

#include "gateway/gateway_call.h"
#include "presentation/key_formats.h"

namespace lemark {

void GatewayApi::get_keys(const Call& call) const {
  const KeysQuery query{
      .after_index = parse_decimal("after_index", call.find_parameter("after_index").value_or("0")),
      .min_commit_index = call.get_min_commit_index()};
  const auto format_response = [&context = client_.get_context()](const KeysAnswer& page) {
    const auto configuration = context.get_configuration();
    Json output = {{"keys", Json::array()}, {"has_more", page.has_more}};
    for (const ListedKey& key : page.keys) output["keys"].push_back(describe_listed_key(*configuration, key));
    return make_json_response(output);
  };
  client_.list_keys_async(query, make_response_callback<KeysAnswer>(call.respond, format_response));
}

}  // namespace lemark
