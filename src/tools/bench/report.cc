#include "tools/bench/report.h"

#include <cmath>

namespace lemark {
namespace {

// A send is up to 0.75 ms late by design.
constexpr double max_schedule_delay_p99_ms = 5;
constexpr std::array payload_names = {"xml", "random", "mixed"};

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
  // The creditors of a ledger-wide run are also in other processes.
  if (options.follows_feeds && !options.is_ledger_wide &&
      measurements.feed_latencies.get_count() < measurements.interbank_count) {
    failures.push_back(fmt::format("the feeds have {} of {} payments between members",
                                   measurements.feed_latencies.get_count(),
                                   measurements.interbank_count.load()));
  }
  if (validator.verdict == "invalid") failures.push_back("the validator reports: " + validator.detail);
  if (validator.lost_window_count > 0 && !options.allow_partial) {
    failures.push_back(
        fmt::format("{} trace tails were lost, which is no violation; --allow-partial accepts that",
                    validator.lost_window_count));
  }
  return failures;
}

// The reasons to attribute a part of the latency or of the misses to the load generator.
Json list_generator_limits(const Measurements& measurements) {
  Json limits = Json::array();
  if (const double delay_ms = measurements.schedule_delays.get_quantile_ms(0.99);
      delay_ms > max_schedule_delay_p99_ms) {
    limits.push_back(fmt::format("1% of the requests were sent at least {:.0f} ms late", delay_ms));
  }
  if (measurements.usage.saturated_second_count > 0) {
    limits.push_back(
        fmt::format("a thread was saturated for {} s", measurements.usage.saturated_second_count));
  }
  if (measurements.dropped_count > 0) {
    limits.push_back(
        fmt::format("{} transfers exceeded the queue's size", measurements.dropped_count.load()));
  }
  return limits;
}

Json describe_latencies(const BenchOptions& options, const Histogram& latencies) {
  Json description = {{"count", latencies.get_count()},
                      {"p50_ms", latencies.get_quantile_ms(0.5)},
                      {"p99_ms", latencies.get_quantile_ms(0.99)},
                      {"max_ms", latencies.get_max_ms()}};
  if (options.is_coordinated) description["buckets"] = latencies.list_buckets();
  return description;
}

Json describe_members(const BenchOptions& options, const MemberPool& members,
                      const Measurements& measurements) {
  Json descriptions = Json::object();
  for (size_t index = 0; index < members.get_member_count(); ++index) {
    descriptions[members.get_member(index).name] =
        describe_latencies(options, measurements.member_latencies[index]);
  }
  return descriptions;
}

Json describe_periods(const BenchOptions& options, const Measurements& measurements, double seconds) {
  Json descriptions = Json::array();
  std::chrono::seconds start{0};
  for (const MeasuredPeriod& period : measurements.periods) {
    if (to_seconds(start) > seconds) break;
    descriptions.push_back({{"second", start.count()}, {"receipt_count", period.receipt_count.load()}});
    descriptions.back().update(describe_latencies(options, period.latencies));
    start += measurements.period_length;
  }
  return descriptions;
}

void print_breakdown(const Json& report) {
  const auto find_slowest = [](const Json& entries) {
    return std::max_element(entries.begin(), entries.end(), [](const Json& left, const Json& right) {
      return left.at("p99_ms") < right.at("p99_ms");
    });
  };
  const auto member = find_slowest(report.at("members"));
  const auto period = find_slowest(report.at("seconds"));
  fmt::print("Worst p99  {:.1f} ms for {}, {:.1f} ms in second {}\n", member->at("p99_ms").get<double>(),
             member.key(), period->at("p99_ms").get<double>(), period->at("second").get<int64_t>());
  if (const Json& bulk = report.at("bulk"); bulk.at("count") != 0) {
    fmt::print("Bulk       {} transfers, the slowest file in {:.0f} ms\n", bulk.at("count").get<uint64_t>(),
               bulk.at("max_ms").get<double>());
  }
  if (const Json& feeds = report.at("feeds"); feeds.at("count") != 0) {
    fmt::print("Feeds      {} payments at their creditors, p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n",
               feeds.at("count").get<uint64_t>(), feeds.at("p50_ms").get<double>(),
               feeds.at("p99_ms").get<double>(), feeds.at("max_ms").get<double>());
  }
  for (const auto& [replica, stages] : report.at("stages").items()) {
    std::vector<std::string> parts;
    for (const auto& [name, stage] : stages.items()) {
      parts.push_back(fmt::format("{} {:.1f}/{:.1f}", name, stage.at("p50_ms").get<double>(),
                                  stage.at("p99_ms").get<double>()));
    }
    fmt::print("Stages     {}, p50/p99 ms: {}\n", replica, fmt::join(parts, ", "));
  }
}

}  // namespace

Json build_report(const BenchOptions& options, const MemberPool& members, const Measurements& measurements,
                  const ValidatorSummary& validator, const Json& stages) {
  Histogram latencies;
  measurements.add_transfer_latencies(latencies);
  const auto receipted_count = static_cast<double>(measurements.receipted_count);
  const double seconds = to_seconds(std::max(measurements.duration, measurements.last_receipt_offset.load()));
  const bool is_synthetic = options.workload_path.empty();
  return {
      {"offered_count", measurements.offered_count.load()},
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
      {"payload", is_synthetic ? payload_names.at(static_cast<size_t>(options.payload_kind)) : "workload"},
      {"payload_bytes", is_synthetic ? Json(options.payload_bytes) : Json()},
      {"member_count", members.get_member_count()},
      {"connection_count", members.get_connection_count()},
      {"open_connection_count", measurements.open_connection_count},
      {"resubmission_count", measurements.resubmission_count},
      {"receipt_gap_max_ms", 1000 * to_seconds(measurements.max_receipt_gap)},
      {"read_count", measurements.read_latencies.get_count()},
      {"missed_read_count", measurements.missed_reads.get_count()},
      {"read_p50_ms", measurements.read_latencies.get_quantile_ms(0.5)},
      {"read_p99_ms", measurements.read_latencies.get_quantile_ms(0.99)},
      {"read_max_ms", measurements.read_latencies.get_max_ms()},
      {"account_count", measurements.account_count},
      {"wrong_answer_count", measurements.wrong_answers.get_count()},
      {"balances_correct", measurements.checked_account_count == measurements.account_count &&
                               measurements.wrong_answers.get_count() == 0},
      {"generator_delay_max_ms", measurements.schedule_delays.get_max_ms()},
      {"generator_delay_p99_ms", measurements.schedule_delays.get_quantile_ms(0.99)},
      {"generator_cores", compute_ratio(measurements.usage.cpu_seconds, seconds)},
      {"generator_thread_load_percent", std::lround(100 * measurements.usage.max_thread_load)},
      {"generator_limits", list_generator_limits(measurements)},
      {"validator_verdict", validator.verdict},
      {"validator_lost_window_count", validator.lost_window_count},
      {"validator_lag_p99_ms", validator.lag_p99_ms ? Json(*validator.lag_p99_ms) : Json()},
      {"validator_events_per_second", compute_ratio(static_cast<double>(validator.event_count), seconds)},
      {"members", describe_members(options, members, measurements)},
      {"seconds", describe_periods(options, measurements, seconds)},
      {"reads", describe_latencies(options, measurements.read_latencies)},
      {"bulk", describe_latencies(options, measurements.bulk_latencies)},
      {"feeds", describe_latencies(options, measurements.feed_latencies)},
      {"interbank_count", measurements.interbank_count.load()},
      {"stages", stages},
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
  print_breakdown(report);
  fmt::print("Reads      {:.0f}, p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", get_number("read_count"),
             get_number("read_p50_ms"), get_number("read_p99_ms"), get_number("read_max_ms"));
  fmt::print("Balances   {:.0f} accounts, {}\n", get_number("account_count"),
             report.at("balances_correct") ? "all match the receipts" : "NOT CONFIRMED");
  fmt::print("Validator  {}{}\n", report.at("validator_verdict").get<std::string>(),
             report.at("validator_lag_p99_ms").is_null()
                 ? ""
                 : fmt::format(", lag p99 {:.0f} ms at {:.0f} events/s", get_number("validator_lag_p99_ms"),
                               get_number("validator_events_per_second")));
  for (const std::string limit : report.at("generator_limits")) {
    fmt::print("WARNING    the load generator limits this result: {}\n", limit);
  }
  for (const std::string failure : report.at("failures")) fmt::print("FAILED     {}\n", failure);
}

}  // namespace lemark
