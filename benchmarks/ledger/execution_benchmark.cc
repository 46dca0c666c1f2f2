// The serial cost per transfer of Ledger::execute_frame and commit_through, and of frame compression.

#include <benchmark/benchmark.h>

#include <cmath>
#include <random>

#include "common/error.h"
#include "ledger/hashed_leaves.h"
#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

constexpr int member_count = 40;
constexpr size_t batch_transfer_count = 512;

// A ledger whose accounts are open and funded.
class FundedLedger {
 public:
  explicit FundedLedger(uint64_t account_count) : accounts_per_member_(account_count / member_count) {
    for (uint64_t member = 0; member < member_count; ++member) {
      const std::string name = format_member_name(member);
      std::vector<TestTransfer> transfers;
      for (uint64_t label = 0; label < accounts_per_member_; ++label) {
        const std::string account = fmt::format("{}/{}", name, label);
        transfers.push_back(make_account_operation(Operation::open_account, make_reference(), account));
        transfers.push_back(make_transfer(make_reference(), name, account, 1'000'000'000));
        if (transfers.size() == batch_transfer_count || label + 1 == accounts_per_member_) {
          execute_batch(make_test_batch(name, std::exchange(transfers, {})));
        }
      }
    }
  }

  SharedBatch draw_batch(bool is_skewed) {
    const std::string member = format_member_name(random_() % member_count);
    std::vector<TestTransfer> transfers;
    while (transfers.size() < batch_transfer_count) {
      TestTransfer transfer = make_transfer(
          make_reference(), fmt::format("{}/{}", member, draw_label(is_skewed)),
          fmt::format("{}/{}", format_member_name(random_() % member_count), draw_label(is_skewed)));
      if (transfer.debtor_account != transfer.creditor_account) transfers.push_back(std::move(transfer));
    }
    return make_test_batch(member, transfers);
  }

  void execute_batch(const SharedBatch& batch) {
    const FrameOutput output = ledger_.execute_frame({1, test_time, {}, {&batch, 1}, true});
    LEMARK_CHECK(output.results.back().result.outcome == Outcome::settled, "the transfer did not settle");
    ledger_.commit_through(ledger_.get_tree().get_size() - 1);
    ledger_.prune_tree_below(ledger_.get_tree().get_size());
  }

  // Times only the part that the replica thread runs.
  void measure_frame(benchmark::State& state, std::span<const SharedBatch> batches) {
    const BatchLookup lookup = look_up_batches(nullptr, batches);
    const FrameInput input{
        1,    test_time, {},      batches,
        true, {},        &lookup, prepare_transfers(ledger_.get_preparation_basis(), batches),
        true};
    state.ResumeTiming();
    const FrameOutput output = ledger_.execute_frame(input);
    FrameContent content = make_frame_content(input, output);
    content.results = SharedBytes(encode_results(output.results));
    state.PauseTiming();
    LEMARK_CHECK(output.results.back().result.outcome == Outcome::settled, "the transfer did not settle");
    const SharedHashedLeaves leaves = hash_stated_leaves(content, batches);
    state.ResumeTiming();
    ledger_.append_nodes(leaves->nodes);
    ledger_.commit_through(ledger_.get_tree().get_size() - 1);
    ledger_.prune_tree_below(ledger_.get_tree().get_size());
  }

 private:
  std::string make_reference() { return fmt::format("{:016x}-{}", random_(), ++reference_count_); }
  // A log-uniform label approximates a Zipf distribution with exponent 1.
  uint64_t draw_label(bool is_skewed) {
    if (!is_skewed) return random_() % accounts_per_member_;
    const double exponent = std::uniform_real_distribution<double>()(random_);
    return static_cast<uint64_t>(std::pow(static_cast<double>(accounts_per_member_), exponent)) - 1;
  }

  uint64_t accounts_per_member_;
  uint64_t reference_count_ = 0;
  std::mt19937_64 random_{std::random_device()()};
  Ledger ledger_{make_genesis(member_count, max_amount_minor, 3600), random_()};
};

void measure_execution(benchmark::State& state) {
  FundedLedger ledger(state.range(0));
  for ([[maybe_unused]] auto iteration : state) {
    state.PauseTiming();
    const SharedBatch batch = ledger.draw_batch(state.range(1) != 0);
    ledger.measure_frame(state, {&batch, 1});
  }
  state.SetItemsProcessed(static_cast<int64_t>(state.iterations() * batch_transfer_count));
}
BENCHMARK(measure_execution)
    ->ArgNames({"accounts", "skewed"})
    ->ArgsProduct({{1000, 1'000'000}, {0, 1}})
    ->Iterations(2000)
    ->Unit(benchmark::kMicrosecond);

void measure_incompressible_compression(benchmark::State& state) {
  std::vector<TestTransfer> transfers;
  for (size_t offset = 0; offset < batch_transfer_count; ++offset) {
    Bytes payload(1024);
    fill_random_bytes(payload);
    transfers.push_back(
        {.reference = std::to_string(offset), .payload = std::string(to_string_view(payload))});
  }
  const SharedBatch batch = make_test_batch("bank01", transfers);
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(compress_batches({&batch, 1}));
  state.SetBytesProcessed(static_cast<int64_t>(state.iterations() * batch->encoded.size()));
}
BENCHMARK(measure_incompressible_compression)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace lemark
