#include "tools/bench/bench.h"

#include <sys/prctl.h>

#include <iostream>
#include <thread>

#include "common/file.h"
#include "common/named_thread.h"
#include "tools/bench/feed_monitor.h"
#include "tools/bench/latency_plot.h"
#include "tools/bench/report.h"
#include "tools/bench/stage_monitor.h"
#include "tools/bench/workload.h"
#include "tools/common/progress_line.h"

namespace lemark {
namespace {

constexpr Duration progress_interval = std::chrono::milliseconds(20);
// A sending thread may wake this much later, and then sends several requests. It counts as latency.
constexpr uint64_t timer_slack_nanoseconds = 250'000;
constexpr Duration recent_interval_age = std::chrono::milliseconds(100);
// Leaves time to read the initial state of the validator and the replicas.
constexpr Duration coordinated_start_delay = std::chrono::seconds(1);

void wait_for_coordinator(std::string_view state) {
  std::cout << state << std::endl;
  if (std::string line; !std::getline(std::cin, line)) {
    throw_error(ErrorCode::unavailable, "--coordinated expects a line on standard input after '{}'", state);
  }
}

std::string format_progress(Measurements& measurements, Duration offset) {
  // The percentiles are those of the latest interval that has an answer and is at least 100 ms old.
  const Histogram* recent =
      &measurements.get_interval(std::max(offset - recent_interval_age, Duration::zero()));
  while (recent != measurements.intervals.data() && recent->get_count() == 0) --recent;
  return fmt::format("{:.1f} s: {} offered, {} receipted, {} missed, p50 {:.1f} ms, p99 {:.1f} ms",
                     std::chrono::duration<double>(offset).count(), measurements.offered_count.load(),
                     measurements.receipted_count.load(), measurements.missed_transfers.get_count(),
                     recent->get_quantile_ms(0.5), recent->get_quantile_ms(0.99));
}

void run_schedule(Workload& workload, LoadRunner& runner, Measurements& measurements) {
  std::atomic<size_t> running_count = workload.get_thread_count();
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < workload.get_thread_count(); ++index) {
    threads.push_back(start_named_thread("load", ThreadClass::relay, [&, index] {
      prctl(PR_SET_TIMERSLACK, timer_slack_nanoseconds);
      workload.send_requests(runner, index);
      --running_count;
    }));
  }
  ProgressLine progress;
  ProcessMonitor monitor;
  while (running_count > 0 || runner.has_unanswered_requests()) {
    std::this_thread::sleep_for(progress_interval);
    monitor.sample_threads(measurements.usage);
    progress.update_text(format_progress(measurements, runner.get_offset()));
  }
}

void check_balances(const AccountList& accounts, MemberPool& members, Measurements& measurements) {
  try {
    read_accounts("checking balances", members, accounts, [&](size_t index, const BalanceAnswer& answer) {
      ++measurements.checked_account_count;
      if (const auto mismatch = accounts[index].find_mismatch(answer)) {
        measurements.wrong_answers.add_failure(*mismatch);
      }
    });
  } catch (const Error& error) {
    measurements.missed_reads.add_failure(error.what());
  }
}

}  // namespace

bool run_bench(const BenchOptions& options) {
  std::error_code error_code;
  if (std::filesystem::equivalent(options.workload_path, options.record_path, error_code)) {
    throw_error(ErrorCode::invalid_argument, "--record would overwrite the --workload file");
  }
  Measurements measurements;
  MemberPool members(options);
  const auto workload = options.workload_path.empty() ? create_synthetic_workload(options, members)
                                                      : load_file_workload(options, members);
  LoadRunner runner(members, options.connection.get_timeout(), measurements);
  FeedMonitor feeds(options, members, measurements);
  workload->prepare_accounts(runner);
  measurements.duration = workload->get_duration();
  measurements.account_count = workload->get_accounts().size();
  measurements.allocate_histograms(members.get_member_count(), options.connection.get_timeout());
  measurements.open_connection_count = count_open_connections();

  if (options.is_coordinated) wait_for_coordinator("ready");
  const TimePoint release_time = Clock::now();
  const ValidatorMonitor validator(options, members.get_configuration(), members.get_member(0).name);
  const StageMonitor stage_monitor(options);
  const uint64_t setup_resubmission_count = members.get_resubmission_count();
  runner.start_clock(options.is_coordinated ? release_time + coordinated_start_delay : Clock::now());
  run_schedule(*workload, runner, measurements);
  measurements.resubmission_count = members.get_resubmission_count() - setup_resubmission_count;
  const Json stages = stage_monitor.summarize_run();
  if (options.is_coordinated) wait_for_coordinator("finished");
  feeds.finish_feeds();
  const ValidatorSummary validator_summary = validator.summarize_run();
  check_balances(workload->get_accounts(), members, measurements);

  const Json report = build_report(options, members, measurements, validator_summary, stages);
  print_report(report, options.use_json);
  members.flush_record();
  if (!options.plot_path.empty()) {
    replace_file(options.plot_path, format_latency_plot(measurements, report.at("transfers_per_second")));
  }
  return report.at("failures").empty();
}

}  // namespace lemark
