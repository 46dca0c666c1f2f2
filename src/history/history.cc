#include "history/history.h"

#include <algorithm>

#include "api/lost_entries.h"
#include "api/reference.h"
#include "common/codec.h"
#include "common/sort_unique.h"
#include "history/ledger_match.h"

namespace lemark {
namespace {

Digest derive_catalog_key(const Digest& genesis_leaf_hash, const SigningKey& replica_key) {
  return compute_sha256({to_byte_view("lemark/catalog-key/v1"), genesis_leaf_hash, replica_key.get_seed()});
}

// Release 1.2.0 kept a cache of all reference keys in `directory`, and rebuilds it after a downgrade.
void remove_reference_filter(FileSystem& file_system, const std::filesystem::path& directory) {
  if (!file_system.has_path(directory)) return;
  for (const std::string& name : file_system.list_directory(directory)) {
    if (name.ends_with(".keys") || name.ends_with(".keys.tmp")) file_system.remove_file(directory / name);
  }
}

// Returns the part of `range` whose frames have a version below 4. No such frame follows one of version 4.
IndexRange clip_to_old_frames(SegmentReader& segment, IndexRange range) {
  for (LogIndex index = range.first_index; index <= range.last_index;) {
    const LogIndex middle_index = index + (range.last_index - index) / 2;
    if (segment.read_frames(middle_index).front()->version < format_version_4) {
      index = middle_index + 1;
    } else {
      range.last_index = middle_index - 1;
    }
  }
  return range;
}

// True if entry `index` is readable, and execution has checked that no earlier one has its reference.
bool is_checked_use(const History& history, LogIndex index) {
  const Result<StoredTransfer> result = capture_error([&] { return history.read_transfer(index); });
  const auto* transfer = std::get_if<StoredTransfer>(&result);
  if (transfer == nullptr || transfer->batch->get_version() < format_version_4) return false;
  const TransferCondition& condition = transfer->batch->items[transfer->offset].condition;
  return condition.is_checked && !condition.duplicate_of;
}

Outcome get_receipt_outcome(const ReceiptRange& receipt) {
  return std::get<TransferBody>(parse_leaf(receipt.leaves.get_leaf(0)).body).result.outcome;
}

// False if the ledger time of the entry after `range` is provably below `time`.
bool can_reach_time(const History& history, IndexRange range, Timestamp time) {
  const auto frames = capture_error([&] { return history.read_frames(range.last_index + 1); });
  return std::holds_alternative<Error>(frames) || std::get<0>(frames).front()->header.ledger_time >= time;
}

// True if a later transfer in an abandoned range can have paid under the reference of `use`.
bool may_have_lost_reuse(const History& history, const ReceiptRange& use, uint64_t min_window_seconds) {
  const std::vector<IndexRange> ranges = history.get_lost_ranges().list_abandoned_ranges();
  if (ranges.empty() || ranges.back().last_index <= use.first_index) return false;
  const Leaf leaf = parse_leaf(use.leaves.get_leaf(0));
  const auto& transfer = std::get<TransferBody>(leaf.body);
  if (is_opening_event(leaf)) return false;
  const Duration window = std::chrono::seconds(min_window_seconds);
  if (transfer.result.outcome == Outcome::settled &&
      (transfer.fields.operation != Operation::transfer ||
       !can_reach_time(history, ranges.back(), transfer.fields.created_at + window.count())))
    return false;
  const FormatVersion version = history.read_frames(use.first_index).front()->version;
  if (is_uuid(normalize_reference(transfer.fields.reference))) return version < format_version_4;
  if (version < format_version_4) return true;
  const StoredTransfer stored = history.read_transfer(use.first_index);
  const TransferCondition& condition = stored.batch->items[stored.offset].condition;
  return !condition.options && (!condition.identity || version < format_version_5);
}

template <typename Element>
std::vector<Element> reverse_order(std::vector<Element> elements) {
  std::ranges::reverse(elements);
  return elements;
}

IndexRange clip_range(const SegmentReader& segment, LogIndex first_index, uint64_t max_count) {
  const uint64_t remaining_count = segment.get_range().last_index + 1 - first_index;
  return {first_index, first_index + std::clamp<uint64_t>(max_count, 1, remaining_count) - 1};
}

}  // namespace

History::History(FileSystem& file_system, const std::filesystem::path& directory,
                 const HistoryOptions& options, const Configuration& genesis, const SigningKey& replica_key,
                 const LogStore& log)
    : options_(options),
      genesis_leaf_hash_(compute_genesis_leaf_hash(genesis)),
      log_(log),
      store_(file_system, directory, derive_catalog_key(genesis_leaf_hash_, replica_key), options, log),
      reference_tree_(file_system, directory / "references",
                      derive_catalog_key(genesis_leaf_hash_, replica_key), options, store_, log),
      spellings_(file_system, directory / "spellings", derive_catalog_key(genesis_leaf_hash_, replica_key)) {
  describe_failure([&] { remove_reference_filter(file_system, directory / "filter"); });
}

History::UnsealedSegments History::get_unsealed_segments() const {
  const std::lock_guard lock(mutex_);
  return unsealed_;
}

LogIndex History::get_last_index() const {
  std::unique_lock lock(mutex_);
  if (unsealed_.certificate) return unsealed_.certificate->checkpoint.id.index;
  lock.unlock();
  return store_.get_catalog().get_gaps().back().first_index - 1;
}

// A segment enters the catalog before it leaves `unsealed_`, so readers look in the opposite order.
std::unique_ptr<SegmentReader> History::open_segment(LogIndex index) const {
  const UnsealedSegments unsealed = get_unsealed_segments();
  for (const auto& builder : reverse_order(unsealed.builders)) {
    if (builder->get_first_index() > index) continue;
    auto segment = builder->open_reader(unsealed.certificate, log_);
    if (segment->get_range().contains_index(index)) return segment;
  }
  const auto record = store_.get_catalog().find_record_from(index);
  if (record && record->range.contains_index(index)) return store_.open_reader(*record);
  reject_abandoned_entry(index);
  throw_error(ErrorCode::unavailable, "entry {} is not in this replica's history yet", index);
}

void History::reject_abandoned_entry(LogIndex index) const {
  if (const auto range = get_lost_ranges().find_abandoned_range({index, index}))
    throw_lost_entries_error(range->first_index, range->last_index);
}

void History::read_surviving_segments(IndexRange range,
                                      const std::function<void(SegmentReader&)>& read_segment) const {
  for (LogIndex index = range.first_index; index <= range.last_index;) {
    const auto abandoned_range = get_lost_ranges().find_abandoned_range({index, index});
    const auto record = abandoned_range ? store_.get_catalog().find_record_from(index) : std::nullopt;
    if (abandoned_range && (!record || record->range.first_index > index)) {
      index = std::min(abandoned_range->last_index + 1, record ? record->range.first_index : UINT64_MAX);
      continue;
    }
    try {
      const auto segment = open_segment(index);
      read_segment(*segment);
      index = segment->get_range().last_index + 1;
    } catch (const LostObjectError&) {
      if (!record || !get_lost_ranges().is_abandoned(record->range)) throw;
      index = record->range.last_index + 1;
    }
  }
}

std::unique_ptr<SegmentReader> History::open_successor(LogIndex last_index) const {
  const UnsealedSegments unsealed = get_unsealed_segments();
  if (!unsealed.builders.empty() && unsealed.builders.back()->get_first_index() == last_index + 1) {
    return unsealed.builders.back()->open_reader(unsealed.certificate, log_);
  }
  return open_segment(last_index + 1);
}

LeafList History::read_leaves(LogIndex first_index, uint64_t max_count) const {
  const auto segment = open_segment(first_index);
  return segment->read_leaves(clip_range(*segment, first_index, max_count));
}

ReceiptRange History::read_receipts(LogIndex first_index, uint64_t max_count) const {
  const auto segment = open_segment(first_index);
  return segment->read_receipts(clip_range(*segment, first_index, max_count));
}

std::vector<SharedFrame> History::read_frames(LogIndex index) const try {
  return open_segment(index)->read_frames(index);
} catch (const LostObjectError&) {
  reject_abandoned_entry(index);
  throw;
}

StoredTransfer History::read_transfer(LogIndex index) const {
  SharedDecodedFrame decoded = transfer_cache_.find_frame(index);
  if (decoded == nullptr) decoded = transfer_cache_.add_frame(read_frames(index).front());
  const SharedFrame& frame = decoded->frame;
  const LogIndex first_index = frame->header.first_index + frame->control_entries.size();
  const LogIndex next_index = first_index + decoded->transfers.size();
  if (first_index <= index && index < next_index) return decoded->transfers[index - first_index];
  if (index < next_index || index - next_index >= frame->scheduled_entries.size())
    throw_error(ErrorCode::not_found, "entry {} is not a transfer", index);
  const auto body = decode_value<TransferBody>(frame->scheduled_entries[index - next_index].get_view());
  const auto has_earlier_gap = [&] {
    const std::vector<IndexRange> gaps = get_missing_ranges();
    return !gaps.empty() && gaps.front().first_index < index;
  };
  const bool had_earlier_gap = has_earlier_gap();  // A backfill can close it during the search.
  const auto opening = find_reference(create_payment_search(body.fields, /*is_final_leaf=*/false));
  if (opening && opening->first_index < index) return read_transfer(opening->first_index);
  // The search skips gaps and abandoned ranges, and then finds the final leaf.
  const auto lost_range = get_lost_ranges().find_abandoned_range({1, index});
  if (lost_range && !had_earlier_gap && !has_earlier_gap())
    throw_lost_entries_error(lost_range->first_index, lost_range->last_index);
  throw_error(ErrorCode::unavailable, "the opening event of entry {} is not in this replica's history",
              index);
}

std::optional<ReceiptRange> History::find_reference(const ReferenceSearch& search,
                                                    LogIndex* covered_index) const {
  if (search.known_use_index != 0 && store_.get_catalog().get_totals().evicted_count > 0 &&
      is_checked_use(*this, search.known_use_index))
    return read_receipts(search.known_use_index, 1);
  const std::string reference = normalize_reference(search.reference);
  std::vector<std::string> spellings;
  const LogIndex last_index = get_last_index();
  const bool lacks_spellings = search.any_spelling && spellings_.get_known_index(search.member) < last_index;
  if (search.any_spelling) spellings = spellings_.list_spellings(search.member, reference);
  spellings.insert(spellings.end(), {reference, search.reference});
  sort_unique(spellings);
  const auto compute_rank = [&](const ReceiptRange& receipt) {
    return std::pair(search.accepts_outcome(get_receipt_outcome(receipt)),
                     search.is_forward() ? UINT64_MAX - receipt.first_index : receipt.first_index);
  };
  std::optional<ReceiptRange> result;
  for (const std::string& spelling : spellings) {
    std::optional<ReceiptRange> receipt = find_spelling(search, spelling, covered_index);
    if (receipt && (!result || compute_rank(*receipt) > compute_rank(*result))) result = std::move(receipt);
  }
  if (lacks_spellings && !(result && search.transfer_digest))
    throw_error(ErrorCode::unavailable, "this replica is still reading the history");
  return result;
}

std::optional<ReceiptRange> History::find_spelling(const ReferenceSearch& search, std::string_view spelling,
                                                   LogIndex* covered_index) const {
  const uint64_t loss_count = store_.get_catalog().get_loss_count();
  const UnsealedSegments unsealed = get_unsealed_segments();
  // Read before the records, so that a range that is filled meanwhile is either searched or reported.
  std::vector<IndexRange> missing_ranges = find_gaps(unsealed);
  ReferenceFinder finder(search, compute_reference_key(search.member, spelling), options_.run_archive_loop);
  const auto search_unsealed = [&] {
    return std::ranges::any_of(search.is_forward() ? unsealed.builders : reverse_order(unsealed.builders),
                               [&](const auto& builder) {
                                 const auto segment = builder->open_reader(unsealed.certificate, log_);
                                 if (builder->get_created_at_range().overlaps_range(search.created_at))
                                   return finder.search_segment(*segment);
                                 finder.exclude_range(segment->get_range());
                                 return false;
                               });
  };
  const auto search_sealed = [&] { return finder.search_sealed_segments(store_, reference_tree_); };
  const bool is_found =
      search.is_forward() ? search_sealed() || search_unsealed() : search_unsealed() || search_sealed();
  std::optional<ReceiptRange> result = finder.take_result();
  // An abandoned range may hold the reference too, so it prevents any answer but a receipt. It also hides an
  // earlier use, which would pass for the result of a lost reuse.
  std::ranges::copy(finder.get_skipped_ranges(), std::back_inserter(missing_ranges));
  if (is_found && result) {
    if (search.is_forward() || !may_have_lost_reuse(*this, *result, search.min_window_seconds))
      missing_ranges = subtract_ranges(missing_ranges, get_lost_ranges().list_abandoned_ranges());
    if (search.created_at.min_time == search.created_at.max_time) return result;
    // A range that the search has skipped may hold another use, which would take precedence.
    std::erase_if(missing_ranges, [&, index = result->first_index](IndexRange range) {
      return search.is_forward() ? range.first_index > index : range.last_index < index;
    });
  }
  if (!missing_ranges.empty()) {
    const IndexRange last_range = missing_ranges.back();
    std::erase_if(missing_ranges, [this](IndexRange range) { return get_lost_ranges().is_abandoned(range); });
    if (missing_ranges.empty()) throw_lost_entries_error(last_range.first_index, last_range.last_index);
    throw_error(ErrorCode::unavailable, "entries {} to {} are not in this replica's history yet",
                missing_ranges.back().first_index, missing_ranges.back().last_index);
  }
  if (store_.get_catalog().get_loss_count() != loss_count) {
    throw_error(ErrorCode::unavailable, "the catalog lost a page during the search");
  }
  if (!result && covered_index != nullptr) *covered_index = finder.compute_covered_index();
  return result;
}

LogIndex History::estimate_last_index_created_by(Timestamp max_time, LogIndex last_index) const {
  const uint64_t loss_count = store_.get_catalog().get_loss_count();
  if (get_last_index() < last_index) return last_index;
  const UnsealedSegments unsealed = get_unsealed_segments();
  if (!find_gaps(unsealed).empty()) return last_index;
  LogIndex index =
      store_.get_catalog().estimate_range_created_in({0, max_time}).value_or(IndexRange()).last_index;
  for (const auto& builder : unsealed.builders) {
    if (builder->get_created_at_range().min_time <= max_time)
      index = std::max(index, builder->get_range().last_index);
  }
  return store_.get_catalog().get_loss_count() == loss_count ? std::min(index, last_index) : last_index;
}

bool History::extend_spelling_index() const {
  // Payments can wait for the scan, but it must leave the archiver enough steps for the new segments.
  constexpr uint64_t max_step_entry_count = uint64_t{1} << 20;
  constexpr uint64_t min_segment_cost = max_step_entry_count / 64;
  spellings_.save_changes(/*includes_ranges=*/false);
  const std::vector<IndexRange> damaged_ranges = store_.get_damaged_ranges();
  uint64_t count = 0;
  for (const IndexRange abandoned_range : get_lost_ranges().list_abandoned_ranges()) {
    for (const IndexRange unscanned_range :
         spellings_.list_unscanned_ranges(abandoned_range.last_index, true)) {
      const IndexRange range = intersect_ranges(abandoned_range, unscanned_range);
      if (range.first_index > range.last_index) continue;
      read_surviving_segments(
          range, [&](SegmentReader& segment) { scan_spellings(segment.get_range().first_index); });
      spellings_.add_scanned_range(range);
    }
  }
  for (IndexRange range : reverse_order(spellings_.list_unscanned_ranges(get_last_index(), true))) {
    while (count < max_step_entry_count && range.first_index <= range.last_index) {
      const auto record = store_.get_catalog().find_record_through(range.last_index);
      if (!record || record->range.last_index < range.first_index) break;
      range.last_index = record->range.first_index - 1;
      if (std::ranges::count(damaged_ranges, record->range) > 0) continue;
      scan_spellings(record->range.first_index);
      count += std::max(record->range.get_entry_count(), min_segment_cost);
    }
  }
  return count > 0;
}

void History::scan_spellings(LogIndex index) const {
  const auto segment = open_segment(index);
  const IndexRange range = segment->get_range();
  const std::vector<IndexRange> unscanned = spellings_.list_unscanned_ranges(range.last_index, true);
  const bool is_scanned = unscanned.empty() || unscanned.back().last_index < range.first_index;
  // An abandoned range counts as scanned, but a copy of it can return.
  if (is_scanned && !get_lost_ranges().overlaps_signed_range(range)) return;
  // Otherwise each block is a request to an archive.
  constexpr uint64_t read_entry_count = 16'384;
  for (LogIndex first_index = range.first_index; first_index <= range.last_index;
       first_index += read_entry_count) {
    const IndexRange part = clip_range(*segment, first_index, read_entry_count);
    if (segment->is_evicted()) segment->prefetch_pages(part);
    if (SpellingIndex::has_irregular_reference(segment->read_leaves(part)))
      spellings_.add_leaves(segment->read_leaves(clip_to_old_frames(*segment, part)));
  }
  spellings_.add_scanned_range(range);
  spellings_.save_changes(/*includes_ranges=*/true);
}

NodeReader History::open_node_reader() const {
  return [this, segment = std::shared_ptr<SegmentReader>()](unsigned level, uint64_t position) mutable {
    const LogIndex last_index = ((position + 1) << level) - 1;
    if (last_index == 0) return genesis_leaf_hash_;
    // The segment after an abandoned range has the maximal subtrees before itself.
    const auto lost_range = get_lost_ranges().find_abandoned_range({last_index, last_index});
    const bool is_in_next_frontier =
        lost_range && position % 2 == 0 && (lost_range->last_index + 1) >> level == position + 1;
    const LogIndex index = is_in_next_frontier ? lost_range->last_index + 1 : last_index;
    if (!segment || !segment->get_range().contains_index(index)) segment = open_segment(index);
    return segment->get_node_reader()(level, position);
  };
}

void History::append_commit(const std::optional<MerkleFrontier>& start,
                            std::span<const CommittedFrame> frames,
                            std::shared_ptr<const CommitCertificate> certificate) {
  std::vector builders{start ? std::make_shared<SegmentBuilder>(*start)
                             : get_unsealed_segments().builders.back()};
  for (const CommittedFrame& committed : frames) {
    const FrameHeader& header = committed.frame->header;
    if (committed.frame->version < format_version_4) spellings_.add_leaves(*committed.leaves);
    spellings_.add_scanned_range({header.first_index, header.get_last_id().index});
    builders.back()->append_frame(committed);
    if (is_segment_end(options_, *committed.frame, builders.back()->get_size())) {
      builders.push_back(std::make_shared<SegmentBuilder>(builders.back()->get_end_frontier()));
    }
  }
  const Checkpoint& checkpoint = certificate->checkpoint;
  const MerkleTree tree(builders.back()->get_end_frontier());
  LEMARK_CHECK(tree.get_size() == checkpoint.get_tree_size() &&
                   compute_root(tree.get_node_reader(), tree.get_size()) == checkpoint.root,
               "history of {} entries does not hash to checkpoint {}", tree.get_size(), checkpoint.id.index);
  for (size_t position = builders.size() - 1; position > 0; --position) {
    builders[position - 1]->close_before(*builders[position]->open_reader(certificate, log_));
  }
  const std::lock_guard lock(mutex_);
  if (start) unsealed_.builders = {builders.front()};
  unsealed_.builders.insert(unsealed_.builders.end(), builders.begin() + 1, builders.end());
  unsealed_.certificate = std::move(certificate);
}

size_t History::get_closed_segment_count() const {
  const std::lock_guard lock(mutex_);
  return std::max<size_t>(unsealed_.builders.size(), 1) - 1;
}

void History::seal_segment() {
  const auto builders = get_unsealed_segments().builders;
  if (builders.size() < 2) return;
  // After a restart, only the entries after the sealed segments are appended again.
  spellings_.save_changes(/*includes_ranges=*/true);
  store_.add_segment(builders.front()->encode_segment(), {});
  const std::lock_guard lock(mutex_);
  std::erase(unsealed_.builders, builders.front());
}

std::vector<IndexRange> History::list_gaps() const { return find_gaps(get_unsealed_segments()); }

std::vector<IndexRange> History::get_missing_ranges() const {
  return subtract_ranges(list_gaps(), get_lost_ranges().list_abandoned_ranges());
}

std::vector<IndexRange> History::list_repairable_ranges() const {
  std::vector<IndexRange> ranges = store_.get_damaged_ranges();
  std::erase_if(ranges, [this](IndexRange range) { return get_lost_ranges().is_abandoned(range); });
  return ranges;
}

std::vector<IndexRange> History::find_gaps(const UnsealedSegments& unsealed) const {
  std::vector<IndexRange> gaps = store_.get_catalog().get_gaps();
  const LogIndex end_index =
      unsealed.builders.empty() ? gaps.back().first_index : unsealed.builders.front()->get_first_index();
  std::erase_if(gaps, [&](IndexRange gap) { return gap.first_index >= end_index; });
  if (!gaps.empty()) gaps.back().last_index = std::min(gaps.back().last_index, end_index - 1);
  return gaps;
}

}  // namespace lemark
