#include "tools/bench/report.h"

#include <cmath>

namespace lemark {
namespace {

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Rounded to one decimal, and 0 if `divisor` is 0.
double compute_ratio(double dividend, double divisor) {
  return divisor == 0 ? 0 : std::round(10 * dividend / divisor) / 10;
}

Json list_failures(const BenchOptions& options, const Measurements& measurements,
                   const ValidatorSummary& validator) {
  Json failures = Json::array();
  for (const auto& [label, counter] : {std::pair("missed transfers", &measurements.missed_transfers),
                                       std::pair("missed reads", &measurements.missed_reads),
                                       std::pair("wrong answers", &measurements.wrong_answers)}) {
    if (counter->get_count() == 0) continue;
    failures.push_back(
        fmt::format("{} {}; the first: {}", counter->get_count(), label, counter->get_first_description()));
  }
  if (validator.verdict == "invalid") failures.push_back("the validator reports: " + validator.detail);
  if (validator.lost_window_count > 0 && !options.allow_partial) {
    failures.push_back(
        fmt::format("{} trace tails were lost, which is no violation; --allow-partial accepts that",
                    validator.lost_window_count));
  }
  return failures;
}

}  // namespace

Json build_report(const BenchOptions& options, const MemberPool& members, const Measurements& measurements,
                  const ValidatorSummary& validator) {
  Histogram latencies;
  measurements.add_transfer_latencies(latencies);
  const auto receipted_count = static_cast<double>(measurements.receipted_count);
  const double seconds = to_seconds(std::max(measurements.duration, measurements.last_receipt_offset.load()));
  const bool is_synthetic = options.workload_path.empty();
  return {{"offered_count", measurements.offered_count.load()},
          {"receipted_count", measurements.receipted_count.load()},
          {"rejected_count", measurements.rejected_count.load()},
          {"missed_count", measurements.missed_transfers.get_count()},
          {"duration_seconds", seconds},
          {"transfers_per_second", compute_ratio(receipted_count, seconds)},
          {"p50_ms", latencies.get_quantile_ms(0.5)},
          {"p99_ms", latencies.get_quantile_ms(0.99)},
          {"p999_ms", latencies.get_quantile_ms(0.999)},
          {"max_ms", latencies.get_max_ms()},
          {"transfers_per_signature",
           compute_ratio(receipted_count, static_cast<double>(measurements.signature_count))},
          {"payload", !is_synthetic                              ? "workload"
                      : options.payload_kind == PayloadKind::xml ? "xml"
                                                                 : "random"},
          {"payload_bytes", is_synthetic ? Json(options.payload_bytes) : Json()},
          {"member_count", members.get_member_count()},
          {"connection_count", members.get_connection_count()},
          {"read_count", measurements.read_latencies.get_count()},
          {"missed_read_count", measurements.missed_reads.get_count()},
          {"read_p50_ms", measurements.read_latencies.get_quantile_ms(0.5)},
          {"read_p99_ms", measurements.read_latencies.get_quantile_ms(0.99)},
          {"read_max_ms", measurements.read_latencies.get_max_ms()},
          {"account_count", measurements.account_count},
          {"wrong_answer_count", measurements.wrong_answers.get_count()},
          {"balances_correct", measurements.checked_account_count == measurements.account_count &&
                                   measurements.wrong_answers.get_count() == 0},
          {"generator_delay_max_ms", 1000 * to_seconds(measurements.max_schedule_delay)},
          {"validator_verdict", validator.verdict},
          {"validator_lost_window_count", validator.lost_window_count},
          {"validator_lag_p99_ms", validator.lag_p99_ms ? Json(*validator.lag_p99_ms) : Json()},
          {"validator_events_per_second", compute_ratio(static_cast<double>(validator.event_count), seconds)},
          {"failures", list_failures(options, measurements, validator)}};
}

void print_report(const Json& report, bool use_json) {
  if (use_json) return print_json(report);
  const auto get_number = [&](const char* key) { return report.at(key).get<double>(); };
  fmt::print(
      "Transfers  {:.0f} of {:.0f} receipted and verified ({:.0f} rejected), {:.0f}/s, {} per signature\n",
      get_number("receipted_count"), get_number("offered_count"), get_number("rejected_count"),
      get_number("transfers_per_second"), get_number("transfers_per_signature"));
  fmt::print("Latency    p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", get_number("p50_ms"),
             get_number("p99_ms"), get_number("max_ms"));
  fmt::print("Reads      {:.0f}, p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", get_number("read_count"),
             get_number("read_p50_ms"), get_number("read_p99_ms"), get_number("read_max_ms"));
  fmt::print("Balances   {:.0f} accounts, {}\n", get_number("account_count"),
             report.at("balances_correct") ? "all match the receipts" : "NOT CONFIRMED");
  fmt::print("Validator  {}{}\n", report.at("validator_verdict").get<std::string>(),
             report.at("validator_lag_p99_ms").is_null()
                 ? ""
                 : fmt::format(", lag p99 {:.0f} ms at {:.0f} events/s", get_number("validator_lag_p99_ms"),
                               get_number("validator_events_per_second")));
  for (const std::string failure : report.at("failures")) fmt::print("FAILED     {}\n", failure);
}

}  // namespace lemark
