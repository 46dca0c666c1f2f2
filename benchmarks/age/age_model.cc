// A scale model of an old ledger's history. It has a catalog record for every segment and reference table of
// the given age, but only the first 16 segments, the middle one, the last one and one table have content;
// every table record names that table. A new replica adopts this catalog, restarts and reads. Prints one JSON
// object.

#include <malloc.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "common/temporary_directory.h"
#include "history/feed_scan.h"
#include "history/rebuild.h"
#include "history/shared_catalog.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"

namespace lemark {
namespace {

constexpr uint64_t entries_per_second = 25'000;
constexpr uint64_t segment_entry_count = 131'072;
constexpr uint64_t table_fanout = 16;
constexpr uint64_t frame_entry_count = 512;
constexpr size_t member_count = 40;

// It ignores the index range in a name, so that all tables can share one object.
struct MemoryArchive final : Archive {
  static std::string get_key(const std::string& name) { return name.substr(name.find_last_of("-/")); }

  std::string get_location() const override { return "memory"; }
  void write_object(const std::string& name, ByteView content) override {
    objects[get_key(name)] = to_bytes(content);
  }
  Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    const auto object = objects.find(get_key(name));
    if (object == objects.end()) throw_error(ErrorCode::not_found, "{} is not in the model", name);
    const ByteView rest = ByteView(object->second).subspan(offset);
    Bytes content = to_bytes(rest.first(std::min(max_bytes, rest.size())));
    ++read_count;
    read_bytes += content.size();
    return content;
  }
  Bytes read_back_object(const std::string& name, size_t max_bytes) override {
    return read_range(name, 0, max_bytes);
  }
  std::vector<std::string> list_objects(const std::string& /*directory*/) override { return {}; }

  std::map<std::string, Bytes> objects;
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
};

Timestamp get_created_at(LogIndex index) { return test_time + index * (1'000'000 / entries_per_second); }

IndexRange get_segment_range(uint64_t number) {
  return {std::max<LogIndex>(number * segment_entry_count, 1), (number + 1) * segment_entry_count - 1};
}

// Transfer N has the reference N, and the members receive one in turn.
SharedFrame make_frame(LogIndex first_index) {
  std::vector<TestTransfer> transfers;
  for (LogIndex index = first_index; index <= (first_index | (frame_entry_count - 1)); ++index) {
    transfers.push_back({.reference = std::to_string(index),
                         .created_at = get_created_at(index),
                         .creditor_account = format_member_name(index % member_count),
                         .payload = std::to_string(index)});
  }
  return encode_frame({.header = {1, 1, first_index, static_cast<uint32_t>(transfers.size()), test_time},
                       .results = SharedBytes(encode_results(std::vector<TransferResult>(transfers.size()))),
                       .batches = compress_batches(std::vector{make_test_batch("bank01", transfers)})});
}

// The entries before `range` have arbitrary hashes.
void commit_range(History& history, IndexRange range) {
  std::optional start =
      MerkleFrontier{range.first_index, std::vector<Digest>(std::popcount(range.first_index))};
  for (MerkleTree tree(*start); tree.get_size() <= range.last_index;) {
    const std::array frames{append_frame_to_tree(make_frame(tree.get_size()), tree)};
    const Checkpoint checkpoint{{1, tree.get_size() - 1},
                                compute_root(tree.get_node_reader(), tree.get_size())};
    history.append_commit(std::exchange(start, std::nullopt), frames,
                          std::make_shared<const CommitCertificate>(make_test_certificate(checkpoint, 1)));
    history.seal_segment();
  }
}

class AgeModel {
 public:
  // A search reads the segments that no table covers, so the model has none.
  explicit AgeModel(uint64_t segment_count) : segment_count_(segment_count / table_fanout * table_fanout) {}

  nlohmann::json measure_history() {
    const CatalogRoot root = build_root();
    report_ = {{"segment_count", count_segments(root.segments)},
               {"table_count", count_segments(root.tables)},
               {"certified_catalog_bytes", encode_certified_catalog({root}).size()}};
    const IndexRange tail{segment_count_ * segment_entry_count, segment_count_ * segment_entry_count};
    open_history("new");
    commit_range(*history_, tail);
    measure_step("adoption", [&] { SharedCatalog(*history_, [](Archive&) {}).adopt_root(root); });
    history_.reset();
    const size_t initial_heap_bytes = get_heap_bytes();
    measure_step("start", [&] { open_history("new"); });
    report_["start_memory_bytes"] = get_heap_bytes() - initial_heap_bytes;
    commit_range(*history_, tail);
    LEMARK_CHECK(history_->get_missing_ranges().empty(), "the adoption has left a gap");
    measure_reads();
    report_["final_memory_bytes"] = get_heap_bytes() - initial_heap_bytes;
    return report_;
  }

 private:
  static size_t get_heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

  void open_history(const std::string& name) {
    history_ = std::make_unique<History>(get_posix_file_system(), directory_.get_path() / name, options_,
                                         genesis_, make_replica_key(0), log_);
  }

  SegmentRecord upload_record(SegmentStore& store, LogIndex index) {
    SegmentRecord record = store.get_catalog().find_record_from(index).value();
    for (const auto& [kind, extent] :
         {std::pair(ObjectKind::manifest, record.manifest),
          std::pair(ObjectKind::index, store.read_manifest(record).index_object)}) {
      archive_->write_object(format_object_name(record.range, kind, extent.digest),
                             store.read_local_object(record, nullptr, kind).content);
    }
    return record;
  }

  void append_record(SegmentRecord record, CatalogPage& entries) {
    record.state = SegmentState::evicted;
    entries.push_back({record});
    if (entries.size() % (8 * options_.catalog_page_entry_count) == 0) fold_entries(entries);
  }

  void fold_entries(CatalogPage& entries) {
    fold_catalog_entries(entries, options_.catalog_page_entry_count,
                         [&](const Extent& extent, const Bytes& content) {
                           archive_->write_object(format_page_name(extent.digest), content);
                         });
  }

  CatalogRoot build_root() {
    open_history("source");
    commit_range(*history_, {1, get_segment_range(table_fanout - 1).last_index});
    const std::set real_numbers{segment_count_ / 2, segment_count_ - 1};
    for (const uint64_t number : real_numbers) commit_range(*history_, get_segment_range(number));
    ReferenceTree& tree = history_->get_reference_tree();
    tree.build_next_table();
    CatalogRoot root{.table_format_id = tree.get_format_id()};
    for (uint64_t number = 0; number < segment_count_; ++number) {
      const IndexRange range = get_segment_range(number);
      append_record(
          number < table_fanout || real_numbers.contains(number)
              ? upload_record(history_->get_store(), range.first_index)
              : SegmentRecord{range, {get_created_at(range.first_index), get_created_at(range.last_index)}},
          root.segments);
    }
    SegmentRecord table = upload_record(tree.get_store(), 0);
    const LogIndex level_stride = table.range.first_index;
    for (uint64_t level = 1, span_segment_count = table_fanout; span_segment_count <= segment_count_;
         ++level, span_segment_count *= table_fanout) {
      const uint64_t table_count = segment_count_ / span_segment_count * span_segment_count / table_fanout;
      for (uint64_t number = 0; number < table_count; ++number) {
        table.range = {level * level_stride + number, level * level_stride + number};
        append_record(table, root.tables);
      }
    }
    fold_entries(root.segments);
    fold_entries(root.tables);
    return root;
  }

  void measure_step(const std::string& name, const std::function<void()>& run_step) {
    archive_->read_count = archive_->read_bytes = 0;
    const auto start_time = std::chrono::steady_clock::now();
    run_step();
    report_[name + "_ms"] =
        std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start_time).count();
    report_[name + "_read_count"] = archive_->read_count;
    report_[name + "_read_bytes"] = archive_->read_bytes;
  }

  // Each read is the first after the adoption that needs its objects, unless an earlier step has cached them.
  void measure_reads() {
    const IndexRange range = get_segment_range(segment_count_ / 2);
    const LogIndex index = range.first_index + segment_entry_count / 3;
    measure_step("receipt", [&] { verify_receipt_range(history_->read_receipts(index, 1)); });
    measure_step("reference_and_time", [&] {
      const auto receipt = history_->find_reference(
          {"bank01", std::to_string(index), {get_created_at(index), get_created_at(index)}});
      LEMARK_CHECK(receipt && receipt->first_index == index, "reference {} is not found", index);
    });
    measure_step("absent_reference", [&] {
      LEMARK_CHECK(!history_->find_reference({"bank01", "absent"}), "an unused reference is found");
    });
    measure_step("segment_feed", [&] { read_feed(range); });
  }

  void read_feed(IndexRange range) const {
    const auto is_match = [](const Leaf& leaf) {
      return std::get<TransferBody>(leaf.body).fields.creditor_account == "bank02";
    };
    size_t match_count = 0;
    while (range.first_index <= range.last_index) {
      const FeedPage page = scan_feed(*history_, {"bank02", "", "", range, is_match, 2048, 512});
      match_count += page.ranges.size();
      range.first_index = page.last_index + 1;
    }
    LEMARK_CHECK(match_count - segment_entry_count / member_count <= 1, "the feed has {} entries",
                 match_count);
  }

  const uint64_t segment_count_;
  const TemporaryDirectory directory_;
  const Configuration genesis_ = make_test_genesis(1, member_count);
  const std::shared_ptr<MemoryArchive> archive_ = std::make_shared<MemoryArchive>();
  const HistoryOptions options_{.segment_entry_count = segment_entry_count, .archives = {archive_, archive_}};
  const LogStore log_{get_posix_file_system(), directory_.get_path() / "log", {}};
  std::unique_ptr<History> history_;
  nlohmann::json report_;
};

}  // namespace
}  // namespace lemark

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  uint64_t day_count = 0;
  CLI::App application(
      "Measures the history of an old ledger in a scale model. Ten years need 7 GB of memory");
  application.add_option("--days", day_count, "The ledger's age, at 25,000 transfers/s")
      ->required()
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  const uint64_t entry_count =
      std::chrono::seconds(std::chrono::days(day_count)).count() * lemark::entries_per_second;
  fmt::print("{}\n", lemark::AgeModel(entry_count / lemark::segment_entry_count).measure_history().dump());
}
