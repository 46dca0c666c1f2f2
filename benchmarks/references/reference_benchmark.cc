// Fills the duplicate window on disk, then times lookups and loading. Prints one JSON object.

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <random>

#include "common/error.h"
#include "snapshot/run_tree.h"
#include "usage.h"

namespace lemark {
namespace {

constexpr size_t table_record_count = 400'000;
constexpr size_t lookup_batch_size = 512;

class RunTreeWindow {
 public:
  explicit RunTreeWindow(const std::filesystem::path& directory)
      : pieces_(get_posix_file_system(), directory) {}

  void reopen_window() {
    tree_ = RunTree(pieces_, tree_.get_descriptor());
    for (const auto& run : tree_.list_runs()) run->load_filter();
  }
  void add_table(const ReferenceTable& table) {
    tree_.add_table(pieces_, table, 0);
    std::set<PieceId> used_pieces;
    for (const RunDescriptor& run : tree_.get_descriptor().runs)
      used_pieces.insert({run.records, run.filter});
    pieces_.remove_other_pieces(used_pieces);
  }
  uint64_t get_memory_bytes() const {
    uint64_t byte_count = 0;
    for (const RunDescriptor& run : tree_.get_descriptor().runs) byte_count += run.filter.size;
    return byte_count;
  }
  std::vector<ReferenceRecord> find_records(std::span<const RecordKey> keys) const {
    return tree_.find_records(keys);
  }

 private:
  PieceStore pieces_;
  RunTree tree_;
};

double measure_lookup_microseconds(const RunTreeWindow& window, std::span<const RecordKey> keys,
                                   size_t expected_count) {
  size_t found_count = 0;
  const Usage usage = Usage().measure_operation([&] {
    for (size_t offset = 0; offset < keys.size(); offset += lookup_batch_size) {
      found_count +=
          window.find_records(keys.subspan(offset, std::min(lookup_batch_size, keys.size() - offset))).size();
    }
  });
  LEMARK_CHECK(found_count == expected_count, "found {} records, expected {}", found_count, expected_count);
  return 1e6 * usage.cpu_seconds / static_cast<double>(keys.size());
}

nlohmann::json measure_window(RunTreeWindow window, size_t table_count) {
  std::mt19937_64 random{std::random_device()()};
  std::vector<RecordKey> present_keys;
  Usage fill;
  for (size_t table_index = 0; table_index < table_count; ++table_index) {
    ReferenceTable table(0);
    for (size_t position = 0; position < table_record_count; ++position) {
      const RecordKey key{random(), random()};
      table.store_record(table.hash_key(key),
                         {key, random(), table_index * table_record_count + position, table_index});
      if (position < lookup_batch_size) present_keys.push_back(key);
    }
    fill.measure_operation([&] { window.add_table(table); });
  }
  std::ranges::shuffle(present_keys, random);
  std::vector<RecordKey> absent_keys(1'000'000);
  for (RecordKey& key : absent_keys) key = {random(), random()};

  const auto record_count = static_cast<double>(table_count * table_record_count);
  return {{"record_count", record_count},
          {"insert_cpu_us", 1e6 * fill.cpu_seconds / record_count},
          {"written_bytes_per_record", fill.written_bytes / record_count},
          {"load_cpu_seconds", Usage().measure_operation([&] { window.reopen_window(); }).cpu_seconds},
          {"absent_lookup_us", measure_lookup_microseconds(window, absent_keys, 0)},
          {"present_lookup_us", measure_lookup_microseconds(window, present_keys, present_keys.size())},
          {"memory_bytes_per_record", static_cast<double>(window.get_memory_bytes()) / record_count}};
}

}  // namespace
}  // namespace lemark

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  std::filesystem::path directory;
  size_t table_count = 100;
  CLI::App application("Measures the duplicate window on disk");
  application.add_option("--directory", directory, "A new directory, which is removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_option("--tables", table_count, "The number of tables of 400,000 references")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);

  std::filesystem::create_directories(directory);
  fmt::print("{}\n", lemark::measure_window(lemark::RunTreeWindow(directory), table_count).dump());
  std::filesystem::remove_all(directory);
}
