#include "client/errors.h"

#include "receipt/configuration.h"

namespace lemark {

bool is_retryable(const Error& error) {
  const ErrorCode code = error.get_code();
  return code == ErrorCode::not_leader || code == ErrorCode::unavailable || code == ErrorCode::overloaded;
}

Error create_timeout_error(Duration timeout, std::string_view last_failure) {
  return {ErrorCode::unavailable, fmt::format("timed out after {:g} s; last failure: {}",
                                              std::chrono::duration<double>(timeout).count(), last_failure)};
}

Error attribute_error(ReplicaId replica, const Error& error) {
  return {error.get_code(), fmt::format("{}: {}", format_replica_name(replica), error.what())};
}

Error create_bad_answer_error(ReplicaId replica, const Error& cause) {
  return {ErrorCode::unavailable,
          fmt::format("{} sent an invalid answer: {}", format_replica_name(replica), cause.what())};
}

}  // namespace lemark
