#pragma once

#include <string_view>

#include "common/error.h"

namespace lemark {

// Ends the refusal of a status query for another member's transfer, whether or not that transfer exists.
constexpr std::string_view foreign_transfer_action = "read a transfer that it is not party to";

// False for a refusal that is caused by the caller's key or role.
inline bool is_foreign_transfer_error(const Error& error) {
  return error.get_code() == ErrorCode::permission_denied &&
         std::string_view(error.what()).find(foreign_transfer_action) != std::string_view::npos;
}

}  // namespace lemark
