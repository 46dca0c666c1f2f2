#pragma once

#include <string_view>

namespace lemark {

// Starts the origin of every ledger that `lemark cluster up` creates. Such a ledger holds no real funds.
constexpr std::string_view local_origin_prefix = "lemark.example/local-";

}  // namespace lemark
