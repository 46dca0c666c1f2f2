// The CPU time per Ed25519 verification, by backend, number of keys and group size. The keys' frequencies
// follow Zipf's law, and the messages have the size of a batch statement.

#include <benchmark/benchmark.h>

#include <map>
#include <random>

#include "common/error.h"
#include "crypto/ed25519_verifier.h"
#include "crypto/known_keys.h"

namespace lemark {
namespace {

constexpr size_t sample_count = 16'384;

struct Sample {
  size_t key_index = 0;
  std::array<uint8_t, 96> message{};
  Signature signature{};
};

struct Workload {
  explicit Workload(size_t key_count) {
    std::vector<double> weights;
    for (size_t index = 0; index < key_count; ++index) {
      keys.push_back(SigningKey::generate_key());
      weights.push_back(1.0 / static_cast<double>(index + 1));
    }
    std::discrete_distribution<size_t> distribution(weights.begin(), weights.end());
    std::mt19937_64 random;
    for (Sample& sample : samples) {
      sample.key_index = distribution(random);
      fill_random_bytes(sample.message);
      sample.signature = keys[sample.key_index].sign_message(sample.message);
    }
  }

  std::vector<SigningKey> keys;
  std::vector<Sample> samples{sample_count};
};

const Workload& get_workload(size_t key_count) {
  static std::map<size_t, Workload> workloads;
  return workloads.try_emplace(key_count, key_count).first->second;
}

template <typename Check>
void run_groups(benchmark::State& state, std::vector<Check>& checks, const auto& check_group) {
  const size_t group_size = state.range(1);
  for (size_t first = 0; state.KeepRunningBatch(state.range(1));
       first = (first + group_size) % sample_count) {
    const std::span<Check> group(&checks[first], group_size);
    check_group(group);
    for (const Check& check : group) LEMARK_CHECK(check.is_valid, "a valid signature was refused");
  }
}

void measure_backend(benchmark::State& state, ed25519::Backend backend) {
  if (backend > ed25519::detect_backend()) return state.SkipWithError("the CPU does not support the backend");
  const Workload& workload = get_workload(state.range(0));
  std::vector<std::shared_ptr<const ed25519::KeyTable>> tables;
  for (const SigningKey& key : workload.keys)
    tables.push_back(ed25519::build_key_table(key.get_public_key()));
  std::vector<ed25519::TableCheck> checks;
  for (const Sample& sample : workload.samples) {
    checks.push_back({tables[sample.key_index].get(), sample.message, &sample.signature});
  }
  ed25519::check_with_tables(std::span(checks).first(1), backend);
  run_groups(state, checks, [&](auto group) { ed25519::check_with_tables(group, backend); });
}

// Includes the lookup of the tables, and libsodium for the keys that have none.
void measure_keys(benchmark::State& state, bool is_known) {
  const Workload& workload = get_workload(state.range(0));
  std::vector<SignatureCheck> checks;
  for (const Sample& sample : workload.samples) {
    checks.push_back({&workload.keys[sample.key_index].get_public_key(), sample.message, &sample.signature});
    if (is_known) register_known_key(*checks.back().public_key, KeyUsage::long_term);
  }
  for (int round = 0; is_known && round < 10; ++round) check_signatures(checks);
  run_groups(state, checks, check_signatures);
}

void measure_table_construction(benchmark::State& state) {
  const PublicKey public_key = SigningKey::generate_key().get_public_key();
  while (state.KeepRunning()) benchmark::DoNotOptimize(ed25519::build_key_table(public_key));
}

BENCHMARK_CAPTURE(measure_backend, scalar, ed25519::Backend::scalar)->ArgsProduct({{1, 47, 256}, {1, 4, 32}});
BENCHMARK_CAPTURE(measure_backend, avx2, ed25519::Backend::avx2)->ArgsProduct({{1, 47, 256}, {1, 4, 32}});
BENCHMARK_CAPTURE(measure_backend, ifma, ed25519::Backend::ifma)->ArgsProduct({{1, 47, 256}, {1, 4, 32}});
BENCHMARK_CAPTURE(measure_keys, unknown, false)->Args({40, 32});
BENCHMARK_CAPTURE(measure_keys, known, true)->ArgsProduct({{47, 2000, 5000}, {32}});
BENCHMARK(measure_table_construction);

}  // namespace
}  // namespace lemark

BENCHMARK_MAIN();
