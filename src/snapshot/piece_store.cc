#include "snapshot/piece_store.h"

#include "common/text.h"

namespace lemark {

PieceId compute_piece_id(ByteView content) { return {compute_sha256({content}), content.size()}; }

std::filesystem::path PieceStore::get_path(const PieceId& id) const { return directory_ / to_hex(id.digest); }

PieceId PieceStore::write_piece(ByteView content) const {
  const PieceId id = compute_piece_id(content);
  write_piece(id, content);
  return id;
}

void PieceStore::write_piece(const PieceId& id, ByteView content) const {
  const std::filesystem::path temporary_path = directory_ / "piece.tmp";
  const auto file = file_system_->open_file(temporary_path, OpenMode::create_or_truncate);
  file->write_at(0, content);
  file->sync_data();
  file_system_->rename_file(temporary_path, get_path(id));
}

void PieceStore::sync_names() const { file_system_->sync_directory(directory_); }

void PieceStore::remove_other_pieces(const std::set<PieceId>& retained_pieces) const {
  std::set<std::string> retained_names;
  for (const PieceId& id : retained_pieces) retained_names.insert(to_hex(id.digest));
  for (const std::string& name : file_system_->list_directory(directory_)) {
    if (!retained_names.contains(name)) file_system_->remove_file(directory_ / name);
  }
}

bool PieceStore::has_piece(const PieceId& id) const {
  const std::filesystem::path path = get_path(id);
  return file_system_->has_path(path) &&
         file_system_->open_file(path, OpenMode::read_only)->get_size() == id.size;
}

Bytes PieceStore::read_piece(const PieceId& id) const {
  Bytes content = read_range(id, 0, id.size);
  if (compute_piece_id(content) != id) reject_piece(id);
  return content;
}

Bytes PieceStore::read_range(const PieceId& id, uint64_t offset, size_t size) const {
  const auto file = file_system_->open_file(get_path(id), OpenMode::read_only);
  if (file->get_size() != id.size) reject_piece(id);
  return read_file_range(*file, offset, size);
}

void PieceStore::reject_piece(const PieceId& id) const {
  file_system_->remove_file(get_path(id));
  sync_names();
  throw_error(ErrorCode::corrupt_data, "snapshot piece {} does not match its digest, and was removed",
              get_path(id).string());
}

}  // namespace lemark
