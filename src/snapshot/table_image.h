#pragma once

#include <map>

#include "ledger/table_snapshot.h"
#include "snapshot/piece_store.h"

namespace lemark {

// A page of a ResidentTable, or a segment of the matching horizon: a TableNumber, and then the records.
struct TablePiece {
  PieceId id;
  LogIndex end_index = 0;  // Identifies a sealed segment, and is otherwise 0.

  bool is_sealed_segment() const { return end_index != 0; }
  bool operator==(const TablePiece&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.id, self.end_index); }
};

// The snapshot builder's copy of the tables that the ledger keeps wholly in memory. A snapshot must not cost
// the size of a table, so each ResidentTable is divided into pages of consecutive keys, and a snapshot
// rewrites only those with a change. The pages depend only on the deltas, so all replicas have the same ones.
class TableImage {
 public:
  // Every page of a table but its last has at least a quarter of this size.
  static constexpr size_t max_page_bytes = size_t{1} << 20;

  TableImage() = default;
  // Reads `table_pieces`, which is a result of apply_delta, and passes each to `restore_piece`. It leaves
  // the sealed segments to the caller.
  TableImage(const PieceStore& store, const std::vector<TablePiece>& table_pieces,
             const std::function<void(ByteView)>& restore_piece);

  // Writes the pieces that `tables` changes, and returns all pieces. Throws MemoryCorruption.
  std::vector<TablePiece> apply_delta(const PieceStore& store, const TableSnapshot& tables);

 private:
  // Has at least one record. The methods that return its bytes throw MemoryCorruption.
  class Page {
   public:
    Page(const PieceId& id, ByteView content);

    const PieceId& get_id() const { return id_; }
    // The result starts with the key. It is verified by itself, since a snapshot reads it of every page.
    ByteView get_first_key() const;
    ByteView get_records() const;

   private:
    ByteView get_unverified_key() const {
      return ByteView(records_).first(std::min(records_.size(), sizeof(RecordKey)));
    }

    PieceId id_;
    Bytes records_;
    uint64_t key_checksum_ = 0;
    uint64_t checksum_ = 0;
  };

  void apply_table_delta(const PieceStore& store, const TableDelta& delta);
  void replace_segments(const PieceStore& store, std::span<const SharedSegment<RecentUse>> segments);

  std::map<TableNumber, std::vector<Page>> pages_by_table_;  // In the order of their keys.
  std::vector<TablePiece> segment_pieces_;
};

}  // namespace lemark
