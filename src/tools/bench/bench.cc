#include "tools/bench/bench.h"

#include <thread>

#include "common/file.h"
#include "tools/bench/latency_plot.h"
#include "tools/bench/report.h"
#include "tools/bench/workload.h"
#include "tools/common/progress_line.h"

namespace lemark {
namespace {

constexpr Duration progress_interval = std::chrono::milliseconds(20);

std::string format_progress(Measurements& measurements, Duration offset) {
  // The latest interval whose transfers are mostly answered.
  const Duration interval_length = measurements.duration / Measurements::interval_count;
  const Histogram& recent = measurements.get_interval(
      std::max(offset - interval_length - std::chrono::milliseconds(100), Duration::zero()));
  return fmt::format("{:.1f} s: {} offered, {} receipted, {} missed, p50 {:.1f} ms, p99 {:.1f} ms",
                     std::chrono::duration<double>(offset).count(), measurements.offered_count.load(),
                     measurements.receipted_count.load(), measurements.missed_transfers.get_count(),
                     recent.get_quantile_ms(0.5), recent.get_quantile_ms(0.99));
}

void run_schedule(Workload& workload, LoadRunner& runner, Measurements& measurements) {
  std::atomic<size_t> running_count = workload.get_thread_count();
  std::vector<std::jthread> threads;
  runner.start_clock();
  for (size_t index = 0; index < workload.get_thread_count(); ++index) {
    threads.emplace_back([&, index] {
      pthread_setname_np(pthread_self(), "lemark-load");
      workload.send_requests(runner, index);
      --running_count;
    });
  }
  ProgressLine progress;
  while (running_count > 0 || runner.has_unanswered_requests()) {
    std::this_thread::sleep_for(progress_interval);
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
  workload->prepare_accounts(runner);
  measurements.duration = workload->get_duration();
  measurements.account_count = workload->get_accounts().size();

  run_schedule(*workload, runner, measurements);
  check_balances(workload->get_accounts(), members, measurements);

  const Json report = build_report(options, members, measurements);
  print_report(report, options.use_json);
  members.flush_record();
  if (!options.plot_path.empty()) {
    replace_file(options.plot_path, format_latency_plot(measurements, report.at("transfers_per_second")));
  }
  return report.at("failures").empty();
}

}  // namespace lemark
