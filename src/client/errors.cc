#include "client/errors.h"

#include "receipt/configuration.h"

namespace lemark {

bool is_retryable(const Error& error) {
  const ErrorCode code = error.get_code();
  return code == ErrorCode::not_leader || code == ErrorCode::unavailable || code == ErrorCode::overloaded;
}

Error mark_outcome_unknown(const Error& error) {
  if (error.get_code() != ErrorCode::overloaded) return error;
  return {ErrorCode::unavailable, "the client is too busy to retry the transfer, which may have executed"};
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
