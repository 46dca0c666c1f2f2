// The replica thread's CPU time in the ledger for the traffic of `lemark bench` with UUIDs and identities, on
// 1,000,000 accounts and across snapshot points. It reports means, since a median hides the growth of tables.

#include <benchmark/benchmark.h>

#include <cmath>
#include <ctime>
#include <numeric>
#include <random>

#include "common/huge_pages.h"
#include "ledger/hashed_leaves.h"
#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

constexpr size_t payer_count = 40;
constexpr size_t accounts_per_payer = 25'000;
constexpr size_t streams_per_payer = 50;
constexpr size_t frame_transfer_count = 256;
constexpr size_t interval_frame_count = 400'000 / frame_transfer_count;

double read_thread_nanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec * 1'000'000'000 + time.tv_nsec);
}

// An unsigned batch, and the texts into which it points.
struct SyntheticBatch : SignedBatch {
  std::deque<std::string> texts;
};

class PaymentBenchmark {
 public:
  // With `is_plain`, a payment has a pacs.008 as its payload instead of an identity.
  PaymentBenchmark(size_t batch_transfer_count, bool is_plain)
      : batch_transfer_count_(batch_transfer_count), is_plain_(is_plain) {
    for (size_t payer = 0; payer < payer_count; ++payer)
      templates_.push_back(make_test_batch(format_member_name(payer), {{.reference = "template"}}));
    for (size_t payer = 0; payer < payer_count; ++payer) open_accounts(payer);
    // The first interval has no predecessor, and its memory has never been touched.
    for (size_t count = 0; count < interval_frame_count; ++count) execute_next_frame();
    execution_times_.clear();
    commit_times_.clear();
  }

  // The stored references replace a sealed segment in the middle of the next interval.
  void execute_next_frame() {
    std::vector<SharedBatch> batches;
    while (batches.size() * batch_transfer_count_ < frame_transfer_count) batches.push_back(draw_batch());
    const size_t phase = frame_count_++ % interval_frame_count;
    if (phase % 32 == 0) prefault_huge_pages();  // As a background job of a replica does.
    execute_batches(batches, /*is_snapshot_point=*/phase == 0);
    if (phase != interval_frame_count / 2) return;
    ledger_.replace_stored_references(nullptr);
    ledger_.take_deltas();
  }

  void report_times(benchmark::State& state) {
    const auto compute_mean = [](const std::vector<double>& times) {
      return std::reduce(times.begin(), times.end()) / static_cast<double>(times.size());
    };
    state.counters["execute_ns"] = std::round(compute_mean(execution_times_) / frame_transfer_count);
    state.counters["commit_ns"] = std::round(compute_mean(commit_times_) / frame_transfer_count);
    std::ranges::sort(execution_times_);
    const size_t frame_count = execution_times_.size();
    state.counters["frame_p50_us"] = std::round(execution_times_[frame_count / 2] / 1000);
    state.counters["frame_p99_us"] = std::round(execution_times_[frame_count * 99 / 100] / 1000);
    state.counters["frame_max_us"] = std::round(execution_times_.back() / 1000);
    state.counters["commit_max_us"] = std::round(std::ranges::max(commit_times_) / 1000);
  }

 private:
  // Another core has prepared the frame, and other threads use this one between two tasks.
  void evict_private_caches() {
    if (frame_count_ == 0) return;
    for (size_t offset = 0; offset < eviction_buffer_.size(); offset += 64) ++eviction_buffer_[offset];
  }

  void execute_batches(std::span<const SharedBatch> batches, bool is_snapshot_point) {
    const BatchLookup lookup = look_up_batches(nullptr, batches);
    const std::array marker{ControlEntry{EntryKind::snapshot, {}}};
    const FrameInput input{.term = 1,
                           .ledger_time = test_time,
                           .control_entries = std::span(marker).first(is_snapshot_point ? 1 : 0),
                           .batches = batches,
                           .ends_with_checkpoint = true,
                           .salt_key = SaltKey{},
                           .lookup = &lookup,
                           .prepared = prepare_transfers(ledger_.get_preparation_basis(), batches),
                           .defers_leaves = true,
                           .version = max_format_version};
    evict_private_caches();
    double start_time = read_thread_nanoseconds();
    const FrameOutput output = ledger_.execute_frame(input);
    execution_times_.push_back(read_thread_nanoseconds() - start_time);
    for (const auto& [disposition, result] : output.results) {
      LEMARK_CHECK(disposition == Disposition::appended && result.outcome == Outcome::settled,
                   "a transfer has disposition {} and outcome {}", static_cast<int>(disposition),
                   static_cast<int>(result.outcome));
    }
    FrameContent content = make_frame_content(input, output);
    content.results = SharedBytes(encode_results(output.results));
    const SharedHashedLeaves leaves = hash_stated_leaves(content, batches);
    evict_private_caches();
    start_time = read_thread_nanoseconds();
    ledger_.append_nodes(leaves->nodes);
    ledger_.commit_through(ledger_.get_tree().get_size() - 1);
    ledger_.prune_tree_below(ledger_.get_tree().get_size());
    commit_times_.push_back(read_thread_nanoseconds() - start_time);
  }

  std::shared_ptr<SyntheticBatch> create_batch(size_t payer) const {
    auto batch = std::make_shared<SyntheticBatch>(SyntheticBatch{*templates_[payer]});
    batch->items.clear();
    batch->has_conditions = true;
    batch->salt_seed.emplace();
    return batch;
  }

  BatchItem& add_transfer(SyntheticBatch& batch, size_t payer, std::string debtor, std::string creditor,
                          uint64_t amount_minor) {
    BatchItem& item = batch.items.emplace_back(templates_[payer]->items.front());
    const uint64_t high = random_();
    item.fields.reference = batch.texts.emplace_back(
        fmt::format("{:08x}-{:04x}-4{:03x}-8{:03x}-{:012x}", high >> 32, high >> 16 & 0xffff, high & 0xfff,
                    random_() & 0xfff, random_() >> 16));
    item.fields.debtor_account = batch.texts.emplace_back(std::move(debtor));
    item.fields.creditor_account = batch.texts.emplace_back(std::move(creditor));
    item.fields.amount_minor = amount_minor;
    return item;
  }

  void open_accounts(size_t payer) {
    constexpr size_t batch_account_count = 500;
    for (size_t first_label = 0; first_label < accounts_per_payer; first_label += batch_account_count) {
      const auto batch = create_batch(payer);
      for (size_t label = first_label; label < first_label + batch_account_count; ++label) {
        const std::string name = format_account(payer, label);
        add_transfer(*batch, payer, name, "", 0).fields.operation = Operation::open_account;
        add_transfer(*batch, payer, format_member_name(payer), name, 1'000'000'000);
      }
      execute_batches(std::array<SharedBatch, 1>{batch}, /*is_snapshot_point=*/false);
    }
  }

  SharedBatch draw_batch() {
    const size_t payer = draw_skewed_index(payer_count);
    const auto batch = create_batch(payer);
    batch->stream = StreamPosition{(random_() % streams_per_payer + 1) * 0x9e37'79b9, ++batch_count_};
    const auto draw_hash = [&] { return random_() >> 1 | 1; };
    while (batch->items.size() < batch_transfer_count_) {
      std::string debtor = format_account(payer, draw_skewed_index(accounts_per_payer));
      std::string creditor =
          format_account(draw_skewed_index(payer_count), draw_skewed_index(accounts_per_payer));
      if (debtor == creditor) continue;
      BatchItem& item =
          add_transfer(*batch, payer, std::move(debtor), std::move(creditor), 1 + random_() % 10'000);
      if (is_plain_) {
        item.payload = to_byte_view(batch->texts.emplace_back(fmt::format(
            "<Document><MsgId>M{0}</MsgId><CdtTrfTxInf><EndToEndId>E{0}</EndToEndId><TxId>T{0}</TxId>"
            "<IntrBkSttlmDt>2026-01-01</IntrBkSttlmDt></CdtTrfTxInf></Document>",
            random_())));
        continue;
      }
      item.condition.identity = {
          .message_key = draw_hash(),
          .message_digest = draw_hash(),
          .fingerprints = {{FingerprintKind::transaction_id, draw_hash()},
                           {FingerprintKind::instruction, draw_hash(), /*is_weak=*/true},
                           {FingerprintKind::values, draw_hash(), /*is_weak=*/true}}};
    }
    return batch;
  }

  static std::string format_account(size_t payer, size_t label) {
    return fmt::format("{}/customer-{}", format_member_name(payer), label);
  }
  // A log-uniform index approximates a Zipf distribution with exponent 1.
  size_t draw_skewed_index(size_t count) {
    const double exponent = std::uniform_real_distribution<double>()(random_);
    return static_cast<size_t>(std::pow(static_cast<double>(count), exponent)) - 1;
  }

  size_t batch_transfer_count_;
  bool is_plain_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<SharedBatch> templates_;  // One per payer.
  uint64_t batch_count_ = 0;
  uint64_t frame_count_ = 0;
  Bytes eviction_buffer_ = Bytes(size_t{2} << 20);
  Ledger ledger_{make_genesis(payer_count, max_amount_minor, 3600), random_()};
  std::vector<double> execution_times_;  // In nanoseconds per frame, as is the next.
  std::vector<double> commit_times_;
};

void measure_payments(benchmark::State& state) {
  PaymentBenchmark payments(state.range(0), state.range(1) != 0);
  for ([[maybe_unused]] auto iteration : state) payments.execute_next_frame();
  payments.report_times(state);
}
BENCHMARK(measure_payments)
    ->ArgNames({"batch", "plain"})
    ->Args({1, 0})
    ->Args({32, 0})
    ->Iterations(3 * interval_frame_count);
// A plain payment probes every segment of the matching horizon, which is full after 11 intervals.
BENCHMARK(measure_payments)
    ->ArgNames({"batch", "plain"})
    ->Args({32, 1})
    ->Iterations(10 * interval_frame_count);

}  // namespace
}  // namespace lemark
