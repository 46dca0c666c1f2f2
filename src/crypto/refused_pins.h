#pragma once

// The PINs that tokens have refused in this process. A few refusals lock a token. Thread-safe.

#include <functional>
#include <string>

namespace lemark {

// Calls `log_in`, which throws Error(permission_denied) if the token refuses `pin`. Throws that error without
// the call if the token has already refused `pin`. An empty `pin` stands for the PIN pad, and is always
// tried.
void attempt_login(const std::string& token_id, const std::string& pin, const std::function<void()>& log_in);

bool has_refused_pin();

}  // namespace lemark
