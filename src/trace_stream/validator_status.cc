#include "trace_stream/validator_status.h"

#include <numeric>

#include "http2/blocking_stream.h"
#include "lemark/v1/validator.pb.h"

namespace lemark {
namespace {

constexpr auto answer_timeout = std::chrono::seconds(5);

}  // namespace

const PublicKey& get_validator_key(const Configuration& configuration) {
  if (configuration.validators.empty())
    throw_error(ErrorCode::not_found, "the configuration names no validator");
  return configuration.validators.front().public_key;
}

ValidatorStatus fetch_validator_status(const std::string& address, const Configuration& configuration,
                                       const SigningKey& own_key, Duration catch_up_timeout) {
  return fetch_validator_status(address, configuration, http2::create_client_context(own_key),
                                catch_up_timeout);
}

ValidatorStatus fetch_validator_status(const std::string& address, const Configuration& configuration,
                                       const http2::TlsContext& tls_context, Duration catch_up_timeout) {
  const http2::ClientOptions options{address, get_validator_key(configuration), tls_context};
  const http2::CallHeaders headers{"/lemark.v1.Validator/GetValidatorStatus",
                                   http2::Clock::now() + catch_up_timeout + answer_timeout};
  v1::GetValidatorStatusRequest request;
  request.set_catch_up_timeout_ms(std::chrono::ceil<std::chrono::milliseconds>(catch_up_timeout).count());
  const Result<Bytes> result =
      capture_error([&] { return http2::call_method(options, headers, request.SerializeAsString()); });
  if (const auto* error = std::get_if<Error>(&result)) {
    throw_error(error->get_code(), "the validator at {}: {}", address, error->what());
  }
  const auto response = http2::parse_proto<v1::GetValidatorStatusResponse>(std::get<Bytes>(result));
  return {nlohmann::ordered_json::parse(response.report_json()),
          response.report_text(),
          {response.lag_counts().begin(), response.lag_counts().end()}};
}

double compute_lag_quantile_ms(const ValidatorStatus& earlier, const ValidatorStatus& later,
                               double fraction) {
  std::vector<uint64_t> counts = later.lag_counts;
  // The counts start again when the validator restarts.
  if (std::ranges::equal(earlier.lag_counts, counts, std::less_equal())) {
    std::ranges::transform(counts, earlier.lag_counts, counts.begin(), std::minus());
  }
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  if (counts.empty() || counts.back() == 0) return 0;
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(counts.back())));
  return static_cast<double>(std::ranges::lower_bound(counts, rank) - counts.begin() + 1);
}

}  // namespace lemark
