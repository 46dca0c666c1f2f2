// The CPU time of each stage that a frame's transfers pass, in nanoseconds per transfer. An origin compresses
// its own blocks, and every replica runs the other stages for all blocks.

#include <benchmark/benchmark.h>

#include <cmath>
#include <ctime>

#include "common/compression.h"
#include "crypto/key_table_cache.h"
#include "ledger/frame_check.h"
#include "receipt/batch_list.h"
#include "receipt/batch_signatures.h"
#include "tools/bench/payload.h"
#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

constexpr size_t member_count = 40;
constexpr size_t accounts_per_member = 25'000;
constexpr size_t streams_per_member = 25;
constexpr size_t block_transfer_count = 64;
constexpr size_t frame_block_count = 4;

double get_thread_nanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec * 1'000'000'000 + time.tv_nsec);
}

std::string format_account_name(size_t member_index, size_t label) {
  return fmt::format("{}/customer-{}", format_member_name(member_index), label);
}

class FrameBenchmark {
 public:
  FrameBenchmark(PayloadKind payload_kind, size_t batch_transfer_count)
      : payloads_(payload_kind, 1024, random_()), batch_transfer_count_(batch_transfer_count) {
    for (size_t member_index = 0; member_index < member_count; ++member_index) {
      register_known_key(
          keys_.emplace_back(make_test_key(format_member_name(member_index))).get_public_key());
      open_accounts(member_index);
      const SharedBatch batch = make_test_batch(format_member_name(member_index), {{.reference = "warmup"}});
      verify_batch_signatures(test_origin, std::vector(KeyTableCache::uses_per_admission, batch));
    }
  }

  void measure_frame() {
    std::array<std::vector<SharedBatch>, frame_block_count> groups;
    for (std::vector<SharedBatch>& group : groups) {
      while (group.size() * batch_transfer_count_ < block_transfer_count) group.push_back(draw_batch());
    }
    std::vector<SharedBytes> blocks;
    measure_stage("compress", [&] {
      for (const auto& group : groups) blocks.push_back(compress_batches(group));
    });
    double& byte_count = samples_by_stage_["bytes"].emplace_back();
    for (const SharedBytes& block : blocks) byte_count += static_cast<double>(block.size());
    measure_stage("decompress", [&] {
      for (SharedBytes& block : blocks) block = decompress_bytes(block.get_view(), max_frame_batch_bytes);
    });
    std::vector<SharedBatch> batches;
    measure_stage("parse", [&] {
      for (const SharedBytes& block : blocks)
        std::ranges::move(parse_batch_list(block), std::back_inserter(batches));
    });
    measure_stage("verify", [&] { verify_batch_signatures(test_origin, batches); });
    execute_batches(batches);
  }

  void report_medians(benchmark::State& state) {
    for (auto& [stage, samples] : samples_by_stage_) {
      const auto measured = std::span(samples).last(state.iterations());
      std::ranges::sort(measured);
      state.counters[stage] =
          std::round(measured[measured.size() / 2] / (frame_block_count * block_transfer_count));
    }
  }

 private:
  void measure_stage(const std::string& stage, const std::function<void()>& run_stage) {
    const double start_time = get_thread_nanoseconds();
    run_stage();
    const double duration = get_thread_nanoseconds() - start_time;
    samples_by_stage_[stage].push_back(duration);
  }

  // The replica thread moves between cores, and other threads use them between two frames.
  void evict_private_caches() {
    for (size_t offset = 0; offset < eviction_buffer_.size(); offset += 64) ++eviction_buffer_[offset];
  }

  void execute_batches(std::span<const SharedBatch> batches) {
    BatchLookup lookup;
    FrameInput input{1,
                     test_time,
                     {},
                     batches,
                     true,
                     SaltKey{},
                     &lookup,
                     nullptr,
                     /*defers_leaves=*/true,
                     max_format_version};
    measure_stage("prepare", [&] {
      input.prepared = prepare_transfers(ledger_.get_preparation_basis(), batches);
      lookup = look_up_batches(nullptr, batches);
    });
    FrameContent content;
    if (samples_by_stage_.contains("bytes")) evict_private_caches();  // Not while accounts are opened.
    measure_stage("execute", [&] {
      const FrameOutput output = ledger_.execute_frame(input);
      LEMARK_CHECK(output.entry_count > input.batches.size(), "only {} transfers have executed",
                   output.entry_count - 1);
      content = make_frame_content(input, output);
      content.results = SharedBytes(encode_results(output.results));
    });
    SharedHashedLeaves leaves;
    measure_stage("leaves", [&] { leaves = hash_stated_leaves(content, batches); });
    measure_stage("commit", [&] {
      ledger_.append_nodes(leaves->nodes);
      ledger_.commit_through(ledger_.get_tree().get_size() - 1);
      ledger_.prune_tree_below(ledger_.get_tree().get_size());
    });
  }

  void open_accounts(size_t member_index) {
    const std::string member = format_member_name(member_index);
    std::vector<TestTransfer> transfers;
    for (size_t label = 0; label < accounts_per_member; ++label) {
      const std::string account = format_account_name(member_index, label);
      transfers.push_back(make_account_operation(Operation::open_account, make_reference(), account));
      transfers.push_back(make_transfer(make_reference(), member, account, 1'000'000'000));
      if (transfers.size() == max_batch_transfer_count || label + 1 == accounts_per_member)
        execute_batches(std::array{make_test_batch(member, std::exchange(transfers, {}))});
    }
  }

  SharedBatch draw_batch() {
    const size_t member_index = draw_skewed_index(member_count);
    BatchBuilder builder(format_member_name(member_index), 0);
    for (size_t offset = 0; offset < batch_transfer_count_; ++offset) {
      TransferRequest request{
          .reference = make_reference(),
          .created_at = test_time + reference_count_ % one_second,
          .debtor_account = format_account_name(member_index, draw_skewed_index(accounts_per_member)),
          .creditor_account =
              format_account_name(draw_skewed_index(member_count), draw_skewed_index(accounts_per_member)),
          .amount_minor = 1 + random_() % 10'000,
          .currency = "EUR"};
      request.payload = payloads_.generate_payload(request, std::to_string(request.amount_minor),
                                                   "BANKDEFFXXX", "BANKFRPPXXX", random_);
      builder.add_transfer(request.get_view(), {.is_checked = true, .identity = draw_identity()});
    }
    return std::move(builder).sign_batch(test_origin, keys_[member_index], max_format_version,
                                         StreamPosition{random_() % streams_per_member, reference_count_});
  }

  PaymentIdentity draw_identity() {
    const auto draw_hash = [&] { return random_() >> 1 | 1; };
    return {.message_key = draw_hash(),
            .message_digest = draw_hash(),
            .fingerprints = {{FingerprintKind::transaction_id, draw_hash()},
                             {FingerprintKind::instruction, draw_hash(), /*is_weak=*/true},
                             {FingerprintKind::values, draw_hash(), /*is_weak=*/true}}};
  }

  std::string make_reference() { return fmt::format("payment-{}", ++reference_count_); }
  // A log-uniform index approximates a Zipf distribution with exponent 1.
  size_t draw_skewed_index(size_t count) {
    const double exponent = std::uniform_real_distribution<double>()(random_);
    return static_cast<size_t>(std::pow(static_cast<double>(count), exponent)) - 1;
  }

  RandomGenerator random_{std::random_device()()};
  PayloadGenerator payloads_;
  size_t batch_transfer_count_;
  std::vector<SigningKey> keys_;
  uint64_t reference_count_ = 0;
  Bytes eviction_buffer_ = Bytes(size_t{16} << 20);
  Ledger ledger_{make_genesis(member_count, max_amount_minor, 3600), random_()};
  std::map<std::string, std::vector<double>> samples_by_stage_;
};

void measure_stages(benchmark::State& state, PayloadKind payload_kind, size_t batch_transfer_count) {
  FrameBenchmark frames(payload_kind, batch_transfer_count);
  for ([[maybe_unused]] auto iteration : state) frames.measure_frame();
  frames.report_medians(state);
}
BENCHMARK_CAPTURE(measure_stages, batched, PayloadKind::xml, 32)->Iterations(1000);
BENCHMARK_CAPTURE(measure_stages, random, PayloadKind::random, 32)->Iterations(1000);
BENCHMARK_CAPTURE(measure_stages, bank, PayloadKind::mixed, 1)->Iterations(500);

}  // namespace
}  // namespace lemark
