#include "snapshot/table_image.h"

#include <algorithm>

#include "common/codec.h"
#include "ledger/ledger_delta.h"

namespace lemark {
namespace {

// Points into a page or into the changes of a TableDelta.
struct TableRow {
  RecordKey key;
  ByteView record;
  bool is_erased = false;
};

RecordKey read_row_key(const TableDelta& delta, ByteView record) {
  ByteReader reader(record);
  return {reader.read_value<uint64_t>(),
          delta.key_bytes == sizeof(RecordKey) ? reader.read_value<uint64_t>() : 0};
}

std::vector<TableRow> sort_changed_rows(const TableDelta& delta, ByteView encoded_changes) {
  std::vector<TableRow> rows;
  for (ByteReader reader(encoded_changes); !reader.get_remaining().empty();) {
    const ByteView record = reader.read_raw(delta.record_bytes);
    rows.push_back({read_row_key(delta, record), record, reader.read_value<TableDelta::ErasedFlag>() != 0});
  }
  std::ranges::sort(rows, {}, &TableRow::key);
  return rows;
}

// Appends to `output` the records that `changes` leave of `records`. All three are sorted.
void merge_changed_rows(const TableDelta& delta, ByteView records, std::span<const TableRow> changes,
                        Bytes& output) {
  ByteWriter writer(output);
  for (const TableRow& change : changes) {
    for (; !records.empty(); records = records.subspan(delta.record_bytes)) {
      const RecordKey key = read_row_key(delta, records);
      if (key > change.key) break;
      if (key < change.key) writer.write_raw(records.first(delta.record_bytes));
    }
    if (!change.is_erased) writer.write_raw(change.record);
  }
  writer.write_raw(records);
}

Bytes encode_table_piece(TableNumber table_number, ByteView records) {
  Bytes content = encode_fields(table_number);
  ByteWriter(content).write_raw(records);
  return content;
}

// Divides `records` evenly among the fewest pages.
std::vector<Bytes> encode_table_pages(const TableDelta& delta, ByteView records) {
  const size_t capacity = (TableImage::max_page_bytes - sizeof(TableNumber)) / delta.record_bytes;
  std::vector<Bytes> pages;
  while (const size_t record_count = records.size() / delta.record_bytes) {
    const size_t page_count = (record_count + capacity - 1) / capacity;
    const size_t page_bytes = record_count / page_count * delta.record_bytes;
    pages.push_back(encode_table_piece(delta.table_number, records.first(page_bytes)));
    records = records.subspan(page_bytes);
  }
  return pages;
}

}  // namespace

TableImage::Page::Page(const PieceId& id, ByteView content)
    : id_(id), records_(to_bytes(content.subspan(sizeof(TableNumber)))) {
  key_checksum_ = sum_bytes(get_unverified_key());
  checksum_ = sum_bytes(records_);
}

ByteView TableImage::Page::get_first_key() const {
  require_intact(key_checksum_ == sum_bytes(get_unverified_key()), "the snapshot's copy of a table");
  return get_unverified_key();
}

ByteView TableImage::Page::get_records() const {
  require_intact(checksum_ == sum_bytes(records_), "the snapshot's copy of a table");
  return records_;
}

TableImage::TableImage(const PieceStore& store, const std::vector<TablePiece>& table_pieces,
                       const std::function<void(ByteView)>& restore_piece) {
  for (const TablePiece& piece : table_pieces) {
    if (piece.is_sealed_segment()) {
      segment_pieces_.push_back(piece);
      continue;
    }
    const Bytes content = store.read_piece(piece.id);
    restore_piece(content);
    if (const auto number = ByteReader(content).read_value<TableNumber>();
        number == recent_uses_table_number) {
      segment_pieces_.push_back(piece);
    } else {
      pages_by_table_[number].emplace_back(piece.id, content);
    }
  }
}

std::vector<TablePiece> TableImage::apply_delta(const PieceStore& store, const TableSnapshot& tables) {
  replace_segments(store, tables.recent_uses);
  for (const TableDelta& delta : tables.resident_tables) apply_table_delta(store, delta);
  std::vector<TablePiece> pieces = segment_pieces_;
  for (const auto& [number, pages] : pages_by_table_) {
    for (const Page& page : pages) pieces.push_back({page.get_id()});
  }
  return pieces;
}

void TableImage::apply_table_delta(const PieceStore& store, const TableDelta& delta) {
  const Bytes encoded_changes = delta.encode_changes();
  const std::vector<TableRow> changes = sort_changed_rows(delta, encoded_changes);
  if (changes.empty()) return;
  std::vector<Page>& pages = pages_by_table_[delta.table_number];
  std::vector<Page> old_pages = std::exchange(pages, {});
  Bytes records;  // Merged, and in no page yet.
  const auto write_pages = [&] {
    for (const Bytes& content : encode_table_pages(delta, std::exchange(records, {})))
      pages.emplace_back(store.write_piece(content), content);
  };

  auto next_change = changes.begin();
  for (auto page = old_pages.begin(); page != old_pages.end(); ++page) {
    const auto first_change = std::exchange(next_change, changes.end());
    if (const auto next_page = std::next(page); next_page != old_pages.end()) {
      const RecordKey end_key = read_row_key(delta, next_page->get_first_key());
      next_change = std::ranges::lower_bound(first_change, changes.end(), end_key, {}, &TableRow::key);
    }
    if (first_change == next_change && records.empty()) {
      pages.push_back(std::move(*page));
      continue;
    }
    merge_changed_rows(delta, page->get_records(), {first_change, next_change}, records);
    if (records.size() >= max_page_bytes / 4) write_pages();
  }
  merge_changed_rows(delta, {}, {next_change, changes.end()}, records);
  write_pages();
}

void TableImage::replace_segments(const PieceStore& store,
                                  std::span<const SharedSegment<RecentUse>> segments) {
  const std::vector<TablePiece> old_pieces = std::exchange(segment_pieces_, {});
  for (const SharedSegment<RecentUse>& segment : segments) {
    const LogIndex end_index = get_segment_end_index(*segment);
    const auto sealed = std::ranges::find(old_pieces, end_index, &TablePiece::end_index);
    if (end_index != 0 && sealed != old_pieces.end()) {
      segment_pieces_.push_back(*sealed);
      continue;
    }
    const Bytes content = segment->encode_records(encode_table_piece(recent_uses_table_number, {}));
    const PieceId id = compute_piece_id(content);
    if (std::ranges::count(old_pieces, id, &TablePiece::id) == 0) store.write_piece(id, content);
    segment_pieces_.push_back({id, end_index});
  }
}

}  // namespace lemark
