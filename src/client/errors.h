#pragma once

#include "common/error.h"
#include "common/types.h"

namespace lemark {

bool is_retryable(const Error& error);
// For a transfer that has been sent before. Replaces `overloaded`, which says that it cannot execute.
Error mark_outcome_unknown(const Error& error);
Error create_timeout_error(Duration timeout, std::string_view last_failure);
// Prefixes the message of `error` with the name of `replica`.
Error attribute_error(ReplicaId replica, const Error& error);
// For an answer that is malformed or does not verify. The code is `unavailable`, so the request is retried.
Error create_bad_answer_error(ReplicaId replica, const Error& cause);

}  // namespace lemark
