// The time that 100,000 queued payments add to the replica thread.

#include <benchmark/benchmark.h>

#include <random>

#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

// 40 banks whose caps are one mean payment, with lognormal amounts.
class QueuedLedger {
 public:
  explicit QueuedLedger(size_t queued_count) {
    while (ledger_.get_scheduler_status().open_payment_count < queued_count)
      execute_frame({draw_batch(250, /*is_queued=*/true)}, /*ends_with_checkpoint=*/false);
  }

  SharedBatch draw_batch(size_t transfer_count, bool is_queued) {
    const size_t debtor = random_() % bank_count;
    std::vector<TestTransfer> transfers(transfer_count);
    for (TestTransfer& transfer : transfers) {
      const size_t creditor = (debtor + 1 + random_() % (bank_count - 1)) % bank_count;
      transfer = make_transfer(std::to_string(reference_count_++), format_member_name(debtor),
                               format_member_name(creditor));
      if (!is_queued) continue;
      transfer.amount_minor += static_cast<uint64_t>(std::lognormal_distribution<double>(13, 1.5)(random_));
      transfer.condition = {.is_checked = true, .options = PaymentOptions()};
    }
    return make_stream_batch(format_member_name(debtor), transfers, std::nullopt);
  }

  // Returns the number of scheduled entries. It times only the execution, which includes the leaves.
  size_t execute_frame(const std::vector<SharedBatch>& batches, bool ends_with_checkpoint) {
    const auto start_time = std::chrono::steady_clock::now();
    const FrameOutput output = ledger_.execute_frame({.term = 1,
                                                      .ledger_time = time,
                                                      .batches = batches,
                                                      .ends_with_checkpoint = ends_with_checkpoint,
                                                      .salt_key = SaltKey{},
                                                      .version = format_version_4});
    ledger_.commit_through(output.first_index + output.entry_count - 1);
    last_duration = std::chrono::steady_clock::now() - start_time;
    return output.scheduled_entries.size();
  }

  Timestamp time = test_time;
  std::chrono::duration<double> last_duration{};

 private:
  static constexpr size_t bank_count = 40;

  static Configuration make_queue_genesis() {
    Configuration genesis = make_genesis(bank_count, 1'360'000, 3600);
    genesis.rules_version = queue_rules_version;
    return genesis;
  }

  std::mt19937_64 random_{1};
  uint64_t reference_count_ = 0;
  Ledger ledger_{make_queue_genesis(), 1};
};

// Each frame has 25 plain transfers and a checkpoint. With `nets`, each is in a new second.
void measure_frames_beside_queue(benchmark::State& state) {
  QueuedLedger ledger(state.range(0));
  std::vector<double> microseconds;
  size_t scheduled_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    ledger.time += state.range(1) * one_second;
    scheduled_count += ledger.execute_frame({ledger.draw_batch(25, /*is_queued=*/false)}, true);
    state.SetIterationTime(ledger.last_duration.count());
    microseconds.push_back(ledger.last_duration.count() * 1e6);
  }
  std::ranges::sort(microseconds);
  state.counters["median_us"] = microseconds[microseconds.size() / 2];
  state.counters["p99_us"] = microseconds[microseconds.size() * 99 / 100];
  state.counters["scheduled"] = static_cast<double>(scheduled_count);
}
BENCHMARK(measure_frames_beside_queue)
    ->ArgNames({"queued", "nets"})
    ->Args({0, 0})
    ->Args({100'000, 0})
    ->Args({100'000, 1})
    ->Iterations(200)
    ->UseManualTime()
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace lemark
