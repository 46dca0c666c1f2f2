#include "backup/backup_store.h"

#include "common/text.h"
#include "receipt/leaf.h"
#include "snapshot/piece_store.h"

namespace lemark {
namespace {

constexpr size_t max_backup_manifest_bytes = size_t{1} << 30;

std::string format_backup_name(EntryId id) { return "backups/" + format_transaction_id(id); }

std::string format_piece_name(const PieceId& piece) { return "pieces/" + to_hex(piece.digest); }

// Returns nothing if the object is absent.
std::optional<Bytes> find_object_range(Archive& archive, const std::string& name, uint64_t offset,
                                       size_t max_bytes) try {
  return archive.read_range(name, offset, max_bytes);
} catch (const Error& error) {
  if (error.get_code() != ErrorCode::not_found) throw;
  return std::nullopt;
}

}  // namespace

std::vector<EntryId> BackupStore::list_backups() {
  std::vector<EntryId> ids;
  for (const std::string& name : archive_->list_objects("backups"))
    describe_failure([&] { ids.push_back(parse_transaction_id(name.substr(name.find('/') + 1))); });
  std::ranges::sort(ids);
  return ids;
}

BackupManifest BackupStore::read_manifest(EntryId checkpoint_id) {
  const std::string name = format_backup_name(checkpoint_id);
  const std::optional<Bytes> content = find_object_range(*archive_, name, 0, max_backup_manifest_bytes);
  if (!content) throw_error(ErrorCode::not_found, "{} has no {}", get_location(), name);
  try {
    BackupManifest manifest = parse_backup_manifest(*content);
    if (manifest.get_checkpoint_id() != checkpoint_id)
      throw_error(ErrorCode::corrupt_data, "it is the manifest of another checkpoint");
    return manifest;
  } catch (const Error& error) {
    throw_error(error.get_code(), "{} of {}: {}", name, get_location(), error.what());
  }
}

void BackupStore::write_manifest(const BackupManifest& manifest) {
  const Bytes content = encode_backup_manifest(manifest);
  parse_backup_manifest(content);
  write_object(format_backup_name(manifest.get_checkpoint_id()), content);
}

bool BackupStore::is_known_piece(const PieceId& piece) const {
  const std::scoped_lock lock(mutex_);
  return known_pieces_.contains(piece);
}

bool BackupStore::has_piece(const PieceId& piece) {
  // An archive stores no empty object, and such a piece needs none.
  if (piece.size == 0 || is_known_piece(piece)) return true;
  const auto last_bytes = find_object_range(*archive_, format_piece_name(piece), piece.size - 1, 2);
  if (!last_bytes || last_bytes->size() != 1) return false;
  const std::scoped_lock lock(mutex_);
  known_pieces_.insert(piece);
  return true;
}

Bytes BackupStore::read_piece(const PieceId& piece) {
  const std::string name = format_piece_name(piece);
  std::optional<Bytes> content =
      piece.size == 0 ? Bytes() : find_object_range(*archive_, name, 0, piece.size + 1);
  if (!content || compute_piece_id(*content) != piece) {
    throw_error(ErrorCode::corrupt_data, "{} of {} {}", name, get_location(),
                content ? "does not match its digest" : "is missing");
  }
  transferred_bytes_ += piece.size;
  return std::move(*content);
}

void BackupStore::write_piece(const PieceId& piece, ByteView content) {
  if (!content.empty()) write_object(format_piece_name(piece), content);
  transferred_bytes_ += piece.size;
  const std::scoped_lock lock(mutex_);
  known_pieces_.insert(piece);
}

void BackupStore::write_object(const std::string& name, ByteView content) {
  archive_->write_object(name, content);
  if (!std::ranges::equal(archive_->read_back_object(name, content.size() + 1), content))
    throw_error(ErrorCode::io_failure, "{} of {} differs from what was written", name, get_location());
}

}  // namespace lemark
