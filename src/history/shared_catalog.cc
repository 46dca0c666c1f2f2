#include "history/shared_catalog.h"

#include <algorithm>

#include "common/codec.h"
#include "history/rebuild.h"

namespace lemark {
namespace {

// Every archive is reachable, and lacks the object.
struct LostObject : std::exception {};

std::string format_manifest_name(const SegmentRecord& record) {
  return format_object_name(record.range, ObjectKind::manifest, record.manifest.digest);
}

void verify_copy(Archive& archive, const std::string& name, const Extent& extent) {
  verify_extent(archive.read_back_object(name, extent.size + 1), extent);
}

// Returns the first record that ends at or after `index`, as a shared catalog has it, if it is archived.
std::optional<SegmentRecord> find_archived_record(const SegmentStore& store, LogIndex index) {
  std::optional<SegmentRecord> record = store.get_catalog().find_record_from(index);
  if (!record || record->state == SegmentState::local) return std::nullopt;
  record->state = SegmentState::evicted;
  return record;
}

// After a restart, a replica's segments that end at segment_bytes differ from the others', until the next
// multiple of segment_entry_count. So a list that more segments follow ends at such a multiple if it can.
std::vector<SegmentRecord> list_proposed_segments(const History& history, LogIndex first_index) {
  const uint64_t entry_count = history.get_options().segment_entry_count;
  std::vector<SegmentRecord> records;
  size_t aligned_count = 0;
  for (LogIndex index = first_index; records.size() < max_extension_segment_count;) {
    const auto record = find_archived_record(history.get_store(), index);
    if (!record || (record->range.first_index != index &&
                    !history.get_lost_ranges().is_abandoned({index, record->range.first_index - 1})))
      break;
    index = records.emplace_back(*record).range.last_index + 1;
    if (index / entry_count != record->range.first_index / entry_count) aligned_count = records.size();
    if (aligned_count > 0 && records.size() >= max_extension_record_count) break;
  }
  if (records.size() >= max_extension_record_count)
    records.resize(aligned_count > 0 ? aligned_count : max_extension_record_count);
  return records;
}

LogIndex get_extended_last_index(const CatalogRoot& base, const CatalogExtension& extension) {
  return extension.segments.empty() ? base.get_last_index() : extension.segments.back().range.last_index;
}

// A disaster recovery can discard the entries after a catalog's segments, and reuse their indexes. So a table
// that covers such entries is not trusted, although earlier releases have certified it.
CatalogPage list_trusted_tables(const ReferenceTree& tree, const CatalogRoot& root) {
  if (root.table_format_id != tree.get_format_id()) return {};
  CatalogPage tables = root.tables;
  std::erase_if(tables, [&](const CatalogEntry& entry) {
    return tree.get_last_covered_index(entry.record) > root.get_last_index();
  });
  return tables;
}

SegmentRebuild rebuild_segment(const History& history, IndexRange range) {
  const auto source = make_history_source(history);
  SegmentRebuild rebuild(source->find_segment_start({range.first_index, range.first_index}), range.last_index,
                         true);
  while (!rebuild.is_complete()) rebuild.add_frames(source->read_frames(rebuild.get_next_index()));
  return rebuild;
}

// Gives the trusted `manifest` the closing certificate of `proposed`, with the nodes that link it to that
// root.
void replace_certificate(SegmentManifest& manifest, const SegmentManifest& proposed) {
  const uint64_t end_index = manifest.range.last_index + 1;
  const Checkpoint& checkpoint = proposed.certificate.checkpoint;
  const auto read_closing_node = [&](unsigned level, uint64_t position) {
    const Digest* node = find_tree_node(proposed.nodes, level, position);
    return node != nullptr ? *node : Digest{};
  };
  std::erase_if(manifest.nodes,
                [&](const TreeNode& node) { return node.position << node.level >= end_index; });
  append_covering_nodes(read_closing_node, end_index, checkpoint.get_tree_size(), manifest.nodes);
  std::ranges::sort(manifest.nodes);
  manifest.certificate = proposed.certificate;
  if (checkpoint.get_tree_size() < end_index ||
      compute_root_from_nodes(manifest.nodes, checkpoint.get_tree_size()) != checkpoint.root) {
    throw_error(ErrorCode::bad_signature, "segment {} does not hash to its closing certificate",
                manifest.range.first_index);
  }
}

}  // namespace

std::optional<CatalogExtension> SharedCatalog::build_extension(const CatalogRoot& base,
                                                               uint64_t configuration_number) const {
  ReferenceTree& tree = history_.get_reference_tree();
  CatalogExtension extension{.configuration_number = configuration_number,
                             .table_format_id = tree.get_format_id()};
  extension.segments = list_proposed_segments(history_, base.get_last_index() + 1);
  const LogIndex last_index = get_extended_last_index(base, extension);
  // Tables follow once a segment has brought their format into the catalog.
  for (LogIndex index = 1; base.table_format_id == extension.table_format_id &&
                           extension.tables.size() < max_extension_record_count;) {
    if (const auto entry = find_entry_from(base.tables, index);
        entry != base.tables.end() && entry->record.range.contains_index(index)) {
      index = entry->record.range.last_index + 1;
      continue;
    }
    const auto record = find_archived_record(tree.get_store(), index);
    if (!record) break;
    if (std::exchange(index, record->range.first_index) != record->range.first_index) continue;
    // Release 1.3.0 has built tables beyond the limit, which other replicas may lack.
    const bool is_oversized =
        record->stored_bytes / sizeof(uint64_t) > history_.get_options().max_table_entry_count;
    if (!is_oversized && tree.get_last_covered_index(*record) <= last_index)
      extension.tables.push_back(*record);
    ++index;
  }
  if (extension.segments.empty() && extension.tables.empty()) return std::nullopt;
  const SpellingIndex& spellings = history_.get_spellings();
  extension.spelling_patterns =
      spellings.list_new_elements(base.spelling_patterns, last_index, max_extension_record_count);
  // The remaining members may not fit, and the catalog must name them before it gets their segments.
  if (extension.spelling_patterns.size() == max_extension_record_count && !base.segments.empty()) {
    extension.segments.clear();
    extension.tables.clear();
  }
  return extension;
}

CatalogRoot SharedCatalog::apply_extension(CatalogRoot base, const CatalogExtension& extension,
                                           const ConfigurationHistory& configurations) const {
  if (extension.table_format_id != history_.get_reference_tree().get_format_id()) {
    throw_error(ErrorCode::unavailable, "the proposer has another history.segment_entry_count");
  }
  // A majority must be able to continue the catalog, so it ends only where their own segments do.
  const LogIndex last_index = get_extended_last_index(base, extension);
  if (const auto record = find_archived_record(history_.get_store(), last_index);
      !record || record->range.last_index != last_index) {
    throw_error(ErrorCode::unavailable, "no archived segment of this replica ends at index {}", last_index);
  }
  base.tables = list_trusted_tables(history_.get_reference_tree(), base);
  base.table_format_id = extension.table_format_id;
  base.configuration_number = extension.configuration_number;
  for (const SegmentRecord& record : extension.segments) {
    const IndexRange gap{base.get_last_index() + 1, record.range.first_index - 1};
    if (record.range.first_index < gap.first_index ||
        (gap.get_entry_count() > 0 && !history_.get_lost_ranges().is_signed(gap)) ||
        record.range.last_index < record.range.first_index ||
        record.manifest.size > max_segment_manifest_bytes) {
      throw_error(ErrorCode::bad_signature, "segment {} does not continue the catalog",
                  record.range.first_index);
    }
    if (gap.get_entry_count() > 0 && !history_.get_lost_ranges().is_abandoned(gap)) {
      throw_error(ErrorCode::unavailable, "this replica has not abandoned entries {} to {}", gap.first_index,
                  gap.last_index);
    }
    const Checkpoint checkpoint = verify_segment(record, configurations);
    if (checkpoint.id.index > base.checkpoint.id.index) base.checkpoint = checkpoint;
    base.segments.push_back({record});
  }
  verify_checkpoint(base.checkpoint);
  for (const SegmentRecord& record : extension.tables) {
    verify_table(record);
    if (history_.get_reference_tree().get_last_covered_index(record) > last_index) {
      throw_error(ErrorCode::unavailable, "table {} covers entries after the catalog's last index {}",
                  record.range.first_index, last_index);
    }
    const auto successor = find_entry_from(base.tables, record.range.first_index);
    if (successor != base.tables.end() && successor->record.range.contains_index(record.range.first_index)) {
      throw_error(ErrorCode::bad_signature, "table {} is already in the catalog", record.range.first_index);
    }
    base.tables.insert(successor, {record});
  }
  const SpellingIndex& spellings = history_.get_spellings();
  const bool was_complete = SpellingIndex::is_complete(base.spelling_patterns);
  for (const Bytes& pattern : extension.spelling_patterns) {
    spellings.verify_new_element(base.spelling_patterns, pattern);
    base.spelling_patterns.push_back(pattern);
  }
  if ((!extension.segments.empty() || !was_complete) &&
      !spellings.confirms_elements(base.spelling_patterns, last_index)) {
    throw_error(ErrorCode::unavailable,
                "the catalog may omit a member with spelling patterns through index {}", last_index);
  }
  fold_entries(base.segments);
  fold_entries(base.tables);
  return base;
}

Checkpoint SharedCatalog::verify_segment(const SegmentRecord& record,
                                         const ConfigurationHistory& configurations) const {
  SegmentStore& store = history_.get_store();
  const SegmentManifest proposed =
      parse_segment_manifest(synchronize_object(format_manifest_name(record), record.manifest));
  const Checkpoint& checkpoint = proposed.certificate.checkpoint;
  verify_commit_certificate(configurations.get_certifying_configuration(checkpoint), proposed.certificate);
  const auto is_equivalent = [&](SegmentManifest manifest) {
    replace_certificate(manifest, proposed);
    SegmentRecord expected = make_segment_record(manifest, encode_segment_manifest(manifest));
    expected.state = SegmentState::evicted;
    return encode_fields(expected) == encode_fields(record);
  };
  const auto own_record = find_archived_record(store, record.range.first_index);
  if (own_record && own_record->range == record.range && is_equivalent(store.read_manifest(*own_record))) {
    require_own_copies(store, record.range);
    return checkpoint;
  }
  SegmentRebuild rebuild = rebuild_segment(history_, record.range);
  const SegmentBuilder& builder = rebuild.close_segment(history_);
  if (!is_equivalent(builder.encode_segment(true).manifest) &&
      !is_equivalent(builder.encode_segment(false).manifest)) {
    throw_error(ErrorCode::bad_signature, "segment {} differs from this replica's entries",
                record.range.first_index);
  }
  require_verified_copies(store, verify_archive_, record);
  return checkpoint;
}

void SharedCatalog::verify_table(const SegmentRecord& record) const {
  const auto own_record =
      find_archived_record(history_.get_reference_tree().get_store(), record.range.first_index);
  if (!own_record || own_record->range != record.range) {
    throw_error(ErrorCode::unavailable, "this replica has not archived table {}", record.range.first_index);
  }
  if (encode_fields(*own_record) != encode_fields(record)) {
    throw_error(ErrorCode::bad_signature, "table {} differs from this replica's", record.range.first_index);
  }
  require_own_copies(history_.get_reference_tree().get_store(), record.range);
}

// The catalog's record has the actual state, with which a local copy can fill an archive.
void SharedCatalog::require_own_copies(SegmentStore& store, IndexRange range) const {
  const auto record = store.get_catalog().find_record_from(range.first_index);
  if (!record || record->range != range)
    throw_error(ErrorCode::unavailable, "the catalog has lost segment {}", range.first_index);
  require_verified_copies(store, verify_archive_, *record);
}

void SharedCatalog::fold_entries(CatalogPage& entries) const {
  fold_catalog_entries(entries, history_.get_options().catalog_page_entry_count,
                       [&](const Extent& extent, Bytes content) {
                         synchronize_object(format_page_name(extent.digest), extent, std::move(content));
                       });
}

void SharedCatalog::require_copies(const std::function<void(Archive&)>& check_copy,
                                   const ArchivePredicate& is_excused) const {
  std::vector<Archive*> failed_archives;
  size_t copy_count = 0;
  std::string causes;
  for (const auto& archive : history_.get_options().archives) {
    try {
      verify_archive_(*archive);
      check_copy(*archive);
      ++copy_count;
    } catch (const Error& error) {
      causes += fmt::format("; {}: {}", archive->get_location(), error.what());
      failed_archives.push_back(archive.get());
    }
  }
  if (is_excused && copy_count + 1 == min_verified_archive_count &&
      (failed_archives.empty() ||
       std::ranges::any_of(failed_archives, [&](Archive* archive) { return is_excused(*archive); })))
    return;
  if (copy_count < min_verified_archive_count)
    throw_error(ErrorCode::unavailable, "{} archives have a copy{}", copy_count, causes);
}

Bytes SharedCatalog::synchronize_object(const std::string& name, const Extent& extent, Bytes content,
                                        Archive* target) const {
  const auto consume_bytes = [&](Bytes copy) {
    verify_extent(copy, extent);
    content = std::move(copy);
  };
  if (content.empty()) {
    ArchiveReader(history_.get_options().archives)
        .read_extent(name, extent, consume_bytes, [](const auto&...) {});
  }
  const auto lacks_object = [&](const auto& archive) {
    verify_archive_(*archive);
    return !has_object(*archive, name);
  };
  if (content.empty() && target != nullptr &&
      std::ranges::all_of(history_.get_options().archives, lacks_object))
    throw LostObject();
  if (content.empty()) throw_error(ErrorCode::unavailable, "no archive has a readable copy of {}", name);
  const auto repair_copy = [&](Archive& archive) {
    if (describe_failure([&] { verify_copy(archive, name, extent); }).empty()) return;
    verify_archive_(archive);  // An unmount or an outage may be why the copy is unreadable.
    archive.write_object(name, content);
    verify_copy(archive, name, extent);
  };
  target != nullptr ? repair_copy(*target) : require_copies(repair_copy);
  return content;
}

void SharedCatalog::verify_checkpoint(const Checkpoint& checkpoint) const {
  if (history_.get_lost_ranges().is_anchor_checkpoint(checkpoint)) return;
  auto successor = capture_error([&] { return history_.open_successor(checkpoint.id.index); });
  const auto segment =
      successor.index() == 0 ? std::get<0>(std::move(successor)) : history_.open_segment(checkpoint.id.index);
  if (compute_root(segment->get_node_reader(), checkpoint.get_tree_size()) != checkpoint.root) {
    throw_error(ErrorCode::bad_signature, "the catalog's checkpoint {} is not in this replica's tree",
                checkpoint.id.index);
  }
}

uint64_t SharedCatalog::adopt_root(const CatalogRoot& root, const ArchivePredicate& is_being_filled) const {
  const CatalogEntry& last_entry = root.segments.back();
  const Extent& extent = last_entry.record.manifest;
  const auto check_copy = [&](Archive& archive) {
    verify_copy(
        archive,
        last_entry.level == 0 ? format_manifest_name(last_entry.record) : format_page_name(extent.digest),
        extent);
  };
  // verify_archive_ reports an empty location as unavailable too, so only a read can distinguish an outage.
  const auto is_excused = [&](Archive& archive) {
    if (is_being_filled && is_being_filled(archive)) return true;
    try {
      check_copy(archive);
      return false;
    } catch (const Error& error) {
      return error.get_code() == ErrorCode::unavailable || error.get_code() == ErrorCode::io_failure;
    }
  };
  // A majority has verified two copies, and the log keeps its frames until this replica has.
  require_copies(check_copy, is_excused);
  history_.get_spellings().adopt_elements(root.spelling_patterns, root.get_last_index());
  history_.get_spellings().save_changes(/*includes_ranges=*/false);
  // The tables come first, or the replica would build them from the adopted segments.
  ReferenceTree& tree = history_.get_reference_tree();
  tree.get_store().adopt_entries(list_trusted_tables(tree, root), UINT64_MAX);
  const std::vector<IndexRange> gaps = history_.list_gaps();
  if (gaps.empty()) return 0;
  if (history_.get_options().archives.size() < min_verified_archive_count)
    history_.get_store().require_local_copies();
  const uint64_t segment_count = history_.get_store().adopt_entries(root.segments, gaps.back().last_index);
  if (segment_count > 0) history_.get_lost_ranges().reset_abandoned_ranges();
  return segment_count;
}

void SharedCatalog::scrub_manifest(const CatalogRoot& root, ScrubCursor& cursor) const {
  if (root.segments.empty()) return;
  const SegmentRecord record =
      synchronize_pages(root.segments, cursor.take_position(count_segments(root.segments)));
  synchronize_object(format_manifest_name(record), record.manifest);
}

void SharedCatalog::refill_objects(const CatalogPage& entries, uint64_t position, Archive& target) const {
  try {
    const SegmentRecord record = synchronize_pages(entries, position, &target);
    synchronize_object(format_manifest_name(record), record.manifest, {}, &target);
  } catch (const LostObject&) {
    return;
  }
  verify_archive_(target);
}

SegmentRecord SharedCatalog::synchronize_pages(CatalogPage entries, uint64_t position,
                                               Archive* target) const {
  while (true) {
    const CatalogEntry entry = *find_entry_at(entries, position);
    if (entry.level == 0) return entry.record;
    const Extent& extent = entry.record.manifest;
    entries = decode_catalog_page(synchronize_object(format_page_name(extent.digest), extent, {}, target));
  }
}

void SharedCatalog::scrub_pages(const CatalogRoot& root, ScrubCursor& cursor) const {
  CatalogPage entries = root.segments;
  entries.insert(entries.end(), root.tables.begin(), root.tables.end());
  std::erase_if(entries, [](const CatalogEntry& entry) { return entry.level == 0; });
  const size_t page_entry_count = history_.get_options().catalog_page_entry_count;
  const uint64_t page_count = count_segments(entries) / page_entry_count;
  if (page_count == 0) return;
  synchronize_pages(std::move(entries), cursor.take_position(page_count) * page_entry_count);
}

}  // namespace lemark
