// Writes the permanent keys of an old ledger, then times snapshots, loading, and lookups that miss the page
// cache. Prints one JSON object.

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <random>

#include "snapshot/key_directory.h"
#include "snapshot/key_page.h"
#include "synthetic_keys.h"
#include "usage.h"

namespace lemark {
namespace {

// The default snapshot interval, at two keys per payment.
constexpr size_t snapshot_key_count = 800'000;
constexpr size_t lookup_batch_size = 64;
constexpr size_t eviction_interval_key_count = 16 * lookup_batch_size;
constexpr size_t max_lookup_count = 100 * eviction_interval_key_count;
constexpr size_t sample_interval_key_count = 10'000;

class KeyBenchmark {
 public:
  KeyBenchmark(const std::filesystem::path& directory, const KeyTreeLimits& limits)
      : directory_(directory), limits_(limits), pieces_(get_posix_file_system(), directory) {}

  void fill_levels(uint64_t key_count) {
    present_keys_ = draw_random_keys(random_, key_count / sample_interval_key_count);
    tree_ = KeyLevels(pieces_, write_key_runs(pieces_, limits_, 0, key_count, present_keys_, 4), {});
  }

  nlohmann::json measure_loading() {
    evict_pieces();
    tree_ = KeyLevels(pieces_, tree_.list_descriptors(), tree_.get_cursors());
    uint64_t memory_bytes = 0;
    const Usage usage = Usage().measure_operation([&] {
      for (const auto& run : tree_.list_runs()) {
        run->load_filter();
        memory_bytes += run->get_summary_bytes();
      }
    });
    uint64_t key_count = 0;
    uint64_t disk_bytes = 0;
    for (const KeyRunDescriptor& run : tree_.list_descriptors()) {
      key_count += run.key_count;
      disk_bytes += run.piece.id.size;
    }
    return {{"key_count", key_count},
            {"run_count", tree_.list_runs().size()},
            {"disk_bytes", disk_bytes},
            {"memory_bytes", memory_bytes},
            {"manifest_bytes", encode_fields(write_key_directory(pieces_, tree_, {})).size()},
            {"elapsed_seconds", usage.elapsed_seconds},
            {"cpu_seconds", usage.cpu_seconds}};
  }

  nlohmann::json measure_snapshots(size_t snapshot_count) {
    Usage usage;
    double max_written_bytes = 0;
    for (size_t index = 0; index < snapshot_count; ++index) {
      const KeyLists keys{draw_random_keys(random_, snapshot_key_count)};
      std::ranges::sample(keys[KeySet::names], std::back_inserter(present_keys_),
                          snapshot_key_count / sample_interval_key_count, random_);
      const double written_bytes = usage.written_bytes;
      usage.measure_operation([&] { tree_.add_keys(pieces_, keys, limits_); });
      max_written_bytes = std::max(max_written_bytes, usage.written_bytes - written_bytes);
      std::set<PieceId> used_pieces;
      for (const auto& run : tree_.list_runs()) used_pieces.insert(run->get_piece().id);
      pieces_.remove_other_pieces(used_pieces);
    }
    nlohmann::json result = describe_usage(usage, snapshot_count * snapshot_key_count);
    result["max_written_bytes_per_snapshot"] = max_written_bytes;
    return result;
  }

  nlohmann::json measure_lookups(bool are_present) {
    std::ranges::shuffle(present_keys_, random_);
    std::vector<PermanentKey> keys = present_keys_;
    keys.resize(are_present ? std::min(max_lookup_count, keys.size()) : max_lookup_count);
    if (!are_present) keys = draw_random_keys(random_, max_lookup_count);
    Usage usage;
    Usage cached_usage;
    for (size_t offset = 0; offset < keys.size(); offset += lookup_batch_size) {
      if (offset % eviction_interval_key_count == 0) evict_pieces();
      const auto batch = std::span(keys).subspan(offset, std::min(lookup_batch_size, keys.size() - offset));
      const auto look_up_batch = [&] {
        const size_t found_count = tree_.find_keys(KeySet::names, batch).size();
        LEMARK_CHECK(found_count == (are_present ? batch.size() : 0), "found {} of {} keys", found_count,
                     batch.size());
      };
      usage.measure_operation(look_up_batch);
      cached_usage.measure_operation(look_up_batch);
    }
    return {{"uncached", describe_usage(usage, keys.size())},
            {"cached", describe_usage(cached_usage, keys.size())}};
  }

 private:
  static nlohmann::json describe_usage(const Usage& usage, size_t key_count) {
    const auto divisor = static_cast<double>(key_count);
    return {{"elapsed_us_per_key", 1e6 * usage.elapsed_seconds / divisor},
            {"cpu_us_per_key", 1e6 * usage.cpu_seconds / divisor},
            {"read_pages_per_key", usage.read_bytes / key_page_bytes / divisor},
            {"written_bytes_per_key", usage.written_bytes / divisor}};
  }

  void evict_pieces() const {
    for (const auto& entry : std::filesystem::directory_iterator(directory_))
      get_posix_file_system().open_file(entry.path(), OpenMode::read_only)->evict_cached_pages();
  }

  std::filesystem::path directory_;
  KeyTreeLimits limits_;
  PieceStore pieces_;
  KeyLevels tree_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<PermanentKey> present_keys_;
};

}  // namespace
}  // namespace lemark

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  std::filesystem::path directory;
  uint64_t key_count = 1'000'000'000;
  size_t snapshot_count = 20;
  size_t filtered_level_count = lemark::key_level_count;
  CLI::App application("Measures the permanent keys on disk");
  application.add_option("--directory", directory, "A new directory, which is removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_option("--keys", key_count,
                         "The number of keys, of 11 bytes each, before the first snapshot");
  application.add_option("--snapshots", snapshot_count, "The number of snapshots of 800,000 keys")
      ->check(CLI::PositiveNumber);
  application.add_option("--filtered-levels", filtered_level_count,
                         "Omits the filters of all further levels, to measure the levels of an older ledger");
  CLI11_PARSE(application, argument_count, arguments);

  lemark::KeyTreeLimits limits = lemark::version_4_key_limits;
  for (size_t level = filtered_level_count; level < limits.size(); ++level)
    limits[level].filter_block_key_count = 0;
  std::filesystem::create_directories(directory);
  lemark::KeyBenchmark benchmark(directory, limits);
  benchmark.fill_levels(key_count);
  const nlohmann::json result = {{"snapshots", benchmark.measure_snapshots(snapshot_count)},
                                 {"loading", benchmark.measure_loading()},
                                 {"absent_keys", benchmark.measure_lookups(false)},
                                 {"present_keys", benchmark.measure_lookups(true)}};
  fmt::print("{}\n", result.dump());
  std::filesystem::remove_all(directory);
}
