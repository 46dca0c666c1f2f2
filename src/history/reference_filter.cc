#include "history/reference_filter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/bucket_sort.h"

namespace lemark {
namespace {

// Adjacent runs are merged once they have more than this many times the entries of the largest of them.
constexpr uint64_t min_merge_growth = 3;
// A step takes about 20 ms, so that a large merge delays neither the archiver nor a new segment's run.
constexpr size_t max_step_key_count = size_t{1} << 20;
constexpr uint64_t pages_per_read = 256;

IndexRange get_range(const std::shared_ptr<const KeyRun>& run) { return run->get_summary().range; }

bool has_overlap(IndexRange left, IndexRange right) {
  return left.first_index <= right.last_index && right.first_index <= left.last_index;
}

// Yields the keys of a run in increasing order, and then end_key.
class RunCursor {
 public:
  static constexpr SearchKey end_key = UINT64_MAX;

  explicit RunCursor(std::shared_ptr<const KeyRun> run) : run_(std::move(run)) {}

  const std::shared_ptr<const KeyRun>& get_run() const { return run_; }
  bool has_failed() const { return is_reading_; }
  void pop_key() { ++offset_; }
  SearchKey peek_key() {
    if (offset_ == keys_.size()) read_next_keys();
    return keys_[offset_];
  }

 private:
  void read_next_keys() {
    is_reading_ = true;
    keys_.clear();
    offset_ = 0;
    for (; keys_.empty() && next_page_ < run_->get_page_count(); next_page_ += pages_per_read)
      run_->read_keys(next_page_, pages_per_read, keys_);
    if (keys_.empty()) keys_.push_back(end_key);
    is_reading_ = false;
  }

  std::shared_ptr<const KeyRun> run_;
  std::vector<SearchKey> keys_;
  size_t offset_ = 0;
  uint64_t next_page_ = 0;
  bool is_reading_ = false;
};

}  // namespace

struct ReferenceFilter::Merge {
  std::vector<RunCursor> inputs;
  KeyRunWriter writer;

  IndexRange get_range() const { return writer.get_summary().range; }

  // Returns true at the end of the inputs.
  bool copy_keys() {
    for (size_t count = 0; count < max_step_key_count; ++count) {
      RunCursor& input = *std::ranges::min_element(inputs, {}, &RunCursor::peek_key);
      if (input.peek_key() == RunCursor::end_key) return true;
      writer.append_key(input.peek_key());
      input.pop_key();
    }
    writer.flush_pages();
    return false;
  }
};

std::vector<IndexRange> subtract_runs(IndexRange range, const ReferenceFilter::Runs& runs) {
  std::vector<IndexRange> parts;
  for (const auto& run : runs) {
    const auto [first_index, last_index] = get_range(run);
    if (!has_overlap(range, get_range(run))) continue;
    if (first_index > range.first_index) parts.push_back({range.first_index, first_index - 1});
    range.first_index = last_index + 1;
  }
  if (range.first_index <= range.last_index) parts.push_back(range);
  return parts;
}

ReferenceFilter::ReferenceFilter(FileSystem& file_system, std::filesystem::path directory,
                                 const Digest& mac_key)
    : file_system_(file_system), directory_(std::move(directory)), mac_key_(mac_key) {
  if (file_system_.has_path(directory_)) load_runs();
}

ReferenceFilter::~ReferenceFilter() = default;

// A crash can leave an unfinished run, or the inputs of a merge beside its result.
void ReferenceFilter::load_runs() {
  Runs runs;
  for (const std::string& name : file_system_.list_directory(directory_)) {
    if (std::isdigit(static_cast<unsigned char>(name.front())) == 0) continue;  // Such as lost+found.
    const auto run = capture_error([&] {
      return std::make_shared<const KeyRun>(file_system_.open_file(directory_ / name, OpenMode::read_random),
                                            mac_key_);
    });
    if (run.index() == 0 && get_run_path(get_range(std::get<0>(run))) == directory_ / name) {
      runs.push_back(std::get<0>(run));
    } else {
      file_system_.remove_file(directory_ / name);
    }
  }
  std::ranges::sort(runs, {}, [](const auto& run) {
    return std::pair(get_range(run).first_index, UINT64_MAX - get_range(run).last_index);
  });
  for (const auto& run : runs) {
    if (runs_.empty() || !has_overlap(get_range(runs_.back()), get_range(run))) {
      runs_.push_back(run);
    } else {
      file_system_.remove_file(get_run_path(get_range(run)));
    }
  }
}

std::filesystem::path ReferenceFilter::get_run_path(IndexRange range, std::string_view suffix) const {
  return directory_ / fmt::format("{:020}-{:020}.keys{}", range.first_index, range.last_index, suffix);
}

ReferenceFilter::Runs ReferenceFilter::get_runs() const {
  const std::lock_guard lock(mutex_);
  return runs_;
}

bool ReferenceFilter::may_have_key(const std::shared_ptr<const KeyRun>& run, SearchKey key) const {
  try {
    return run->may_have_key(key);
  } catch (const Error& error) {
    const std::lock_guard lock(mutex_);
    if (std::erase(runs_, run) > 0)
      spdlog::error("rebuilding {}: {}", get_run_path(get_range(run)).string(), error.what());
    return true;
  }
}

std::vector<IndexRange> ReferenceFilter::find_candidate_ranges(SearchKey key, IndexRange range) const {
  Runs runs = get_runs();
  std::erase_if(
      runs, [&](const auto& run) { return !has_overlap(range, get_range(run)) || may_have_key(run, key); });
  return subtract_runs(range, runs);
}

std::optional<SegmentRecord> ReferenceFilter::find_uncovered_segment(const Catalog& catalog) const {
  const std::vector<IndexRange> ranges = subtract_runs({1, UINT64_MAX}, get_runs());
  for (auto range = ranges.rbegin(); range != ranges.rend(); ++range) {
    const auto record = catalog.find_record_through(range->last_index);
    if (record && has_overlap(record->range, *range)) return record;
  }
  return std::nullopt;
}

void ReferenceFilter::add_segment(SegmentStore& store, const SegmentRecord& record) {
  // A rebuilt segment can have other boundaries than the one from which a neighbouring run was built.
  add_run(subtract_runs(record.range, get_runs()).at(0), record.created_at,
          store.read_key_entries(record, store.read_manifest(record), 0, UINT64_MAX));
}

void ReferenceFilter::add_run(IndexRange range, TimeRange created_at, std::vector<uint64_t> entries) {
  std::erase_if(entries, std::not_fn(is_reference_entry));
  KeyRunWriter writer = create_writer({range, created_at, entries.size()});
  for (const uint64_t entry : sort_by_buckets(entries, std::identity(), std::identity()))
    writer.append_key(entry);
  publish_run(writer);
}

KeyRunWriter ReferenceFilter::create_writer(const KeyRunSummary& summary) {
  file_system_.create_directories(directory_);
  return {file_system_.open_file(get_run_path(summary.range, ".tmp"), OpenMode::create_or_truncate), mac_key_,
          summary};
}

void ReferenceFilter::publish_run(KeyRunWriter& writer) {
  const IndexRange range = writer.get_summary().range;
  const std::filesystem::path path = get_run_path(range);
  writer.finish_file();
  publish_file(file_system_, get_run_path(range, ".tmp"), path);
  const auto run =
      std::make_shared<const KeyRun>(file_system_.open_file(path, OpenMode::read_random), mac_key_);
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(runs_, [&](const auto& input) { return has_overlap(range, get_range(input)); });
    runs_.push_back(run);
    std::ranges::sort(runs_, {}, [](const auto& other) { return get_range(other).first_index; });
  }
  // This also removes the files of discarded runs and of failed merges.
  std::set<std::filesystem::path> live_paths;
  for (const auto& live_run : get_runs()) live_paths.insert(get_run_path(get_range(live_run)));
  for (const Merge& merge : merges_) live_paths.insert(get_run_path(merge.get_range(), ".tmp"));
  for (const std::string& name : file_system_.list_directory(directory_)) {
    if (!live_paths.contains(directory_ / name)) file_system_.remove_file(directory_ / name);
  }
}

void ReferenceFilter::start_merge() {
  Runs runs = get_runs();
  for (const Merge& merge : merges_)
    std::erase_if(runs, [&](const auto& run) { return has_overlap(merge.get_range(), get_range(run)); });
  for (auto first = runs.begin(); first != runs.end(); ++first) {
    KeyRunSummary merged = (*first)->get_summary();
    uint64_t max_entry_count = merged.range.get_entry_count();
    for (auto last = first + 1; last != runs.end(); ++last) {
      const auto& [range, created_at, key_count] = (*last)->get_summary();
      if (range.first_index != merged.range.last_index + 1) break;
      merged = {{merged.range.first_index, range.last_index},
                {std::min(merged.created_at.min_time, created_at.min_time),
                 std::max(merged.created_at.max_time, created_at.max_time)},
                merged.key_count + key_count};
      max_entry_count = std::max(max_entry_count, range.get_entry_count());
      if (merged.range.get_entry_count() <= min_merge_growth * max_entry_count) continue;
      merges_.push_back({std::vector<RunCursor>(first, last + 1), create_writer(merged)});
      return merges_.sort([](const Merge& left, const Merge& right) {
        return left.get_range().get_entry_count() < right.get_range().get_entry_count();
      });
    }
  }
}

bool ReferenceFilter::advance_merge() {
  start_merge();
  if (merges_.empty()) return false;
  Merge& merge = merges_.front();
  try {
    if (!merge.copy_keys()) return true;
    publish_run(merge.writer);
  } catch (const Error&) {
    const std::lock_guard lock(mutex_);
    for (const RunCursor& input : merge.inputs) {
      if (input.has_failed()) std::erase(runs_, input.get_run());
    }
    merges_.pop_front();
    throw;
  }
  merges_.pop_front();
  return true;
}

}  // namespace lemark
