#include "snapshot/piece_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "common/text.h"
#include "crypto/parallel_hash.h"
#include "io/unreadable_blocks.h"

namespace lemark {

struct PieceStore::State {
  State(FileSystem& piece_file_system, std::filesystem::path piece_directory)
      : file_system(piece_file_system), directory(std::move(piece_directory)) {}

  void change_damaged_pieces(const auto& change_set) {
    const std::lock_guard lock(mutex);
    change_set(damaged_pieces);
    has_damaged_piece = !damaged_pieces.empty();
  }

  FileSystem& file_system;
  const std::filesystem::path directory;
  std::atomic<bool> has_damaged_piece = false;
  std::atomic<uint64_t> write_count = 0;
  std::atomic<uint64_t> written_bytes = 0;

  std::mutex mutex;  // Guards the rest.
  std::set<PieceId> damaged_pieces;
  std::set<std::string> temporary_names;  // Of the writes in progress.
  std::set<std::string> unverified_names;
};

namespace {

constexpr const char* unreadable_suffix = ".unreadable";

Digest compute_file_digest(const File& file) {
  constexpr uint64_t chunk_bytes = 256 * piece_block_bytes;
  const uint64_t size = file.get_size();
  std::vector<Digest> digests;
  for (uint64_t offset = 0; offset < size; offset += chunk_bytes) {
    const Bytes chunk = read_file_range(file, offset, std::min(chunk_bytes, size - offset));
    std::ranges::copy(hash_piece_blocks(chunk), std::back_inserter(digests));
  }
  return combine_block_digests(digests, size).digest;
}

}  // namespace

bool is_piece_name(std::string_view name) {
  return name.size() == 2 * sizeof(Digest) &&
         name.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

std::vector<Digest> hash_piece_blocks(ByteView content) {
  std::vector<ByteView> blocks;
  for (size_t offset = 0; offset < content.size(); offset += piece_block_bytes) {
    blocks.push_back(content.subspan(offset, std::min(piece_block_bytes, content.size() - offset)));
  }
  std::vector<Digest> digests(blocks.size());
  compute_each_sha256(blocks, digests);
  return digests;
}

PieceId combine_block_digests(std::span<const Digest> block_digests, uint64_t piece_size) {
  return {compute_sha256({get_object_bytes(block_digests)}), piece_size};
}

PieceId compute_piece_id(ByteView content) {
  return combine_block_digests(hash_piece_blocks(content), content.size());
}

PieceStore::PieceStore(FileSystem& file_system, std::filesystem::path directory)
    : state_(std::make_shared<State>(file_system, std::move(directory))) {}

std::filesystem::path PieceStore::get_path(const PieceId& id) const {
  return state_->directory / to_hex(id.digest);
}

PieceId PieceStore::write_piece(ByteView content) const {
  const PieceId id = compute_piece_id(content);
  write_piece(id, content);
  return id;
}

void PieceStore::write_piece(const PieceId& id, ByteView content) const {
  State& state = *state_;
  const std::string temporary_name = fmt::format("piece-{}.tmp", state.write_count++);
  {
    const std::lock_guard lock(state.mutex);
    state.temporary_names.insert(temporary_name);
  }
  const auto file =
      state.file_system.open_file(state.directory / temporary_name, OpenMode::create_or_truncate);
  file->write_content(content);
  file->sync_data();
  state.written_bytes += content.size();
  state.file_system.rename_file(state.directory / temporary_name, get_path(id));
  state.change_damaged_pieces([&](std::set<PieceId>& damaged_pieces) {
    damaged_pieces.erase(id);
    state.temporary_names.erase(temporary_name);
    state.unverified_names.erase(to_hex(id.digest));
  });
}

void PieceStore::sync_names() const { state_->file_system.sync_directory(state_->directory); }

void PieceStore::remove_other_pieces(const std::set<PieceId>& retained_pieces) const {
  const std::vector<std::string> names = state_->file_system.list_directory(state_->directory);
  std::unique_lock lock(state_->mutex);
  std::set<std::string> retained_names = state_->temporary_names;
  lock.unlock();
  for (const PieceId& id : retained_pieces) retained_names.insert(to_hex(id.digest));
  for (const std::string& name : names) {
    if (!is_piece_name(name) && !(name.starts_with("piece-") && name.ends_with(".tmp"))) continue;
    // A temporary file that is not retained may have been renamed since the listing.
    if (!retained_names.contains(name) && state_->file_system.has_path(state_->directory / name)) {
      state_->file_system.remove_file(state_->directory / name);
    }
  }
}

bool PieceStore::has_any_piece() const {
  return std::ranges::any_of(state_->file_system.list_directory(state_->directory), is_piece_name);
}

std::vector<PieceId> PieceStore::list_missing_pieces(const std::set<PieceId>& pieces) const {
  const std::set<PieceId> damaged_pieces = get_damaged_pieces();
  const std::vector<std::string> names = state_->file_system.list_directory(state_->directory);
  std::vector<PieceId> missing_pieces;
  for (const PieceId& id : pieces) {
    if (damaged_pieces.contains(id) || !std::ranges::binary_search(names, to_hex(id.digest))) {
      missing_pieces.push_back(id);
    }
  }
  return missing_pieces;
}

Bytes PieceStore::read_piece(const PieceId& id) const {
  const auto file = state_->file_system.open_file(get_path(id), OpenMode::read_only);
  if (file->get_size() == id.size) {
    Bytes content(id.size);
    if (read_around_damage(*file, 0, content) > 0) {
      const std::string target = get_path(id).string() + unreadable_suffix;
      publish_file(state_->file_system, get_path(id), target);
      throw_error(ErrorCode::corrupt_data, "a snapshot piece is unreadable, and was moved to {}", target);
    }
    if (compute_piece_id(content) == id) return content;
  }
  state_->file_system.remove_file(get_path(id));
  sync_names();
  throw_error(ErrorCode::corrupt_data, "snapshot piece {} does not match its digest, and was removed",
              get_path(id).string());
}

std::shared_ptr<const File> PieceStore::open_piece(const PieceId& id) const {
  return state_->file_system.open_file(get_path(id), OpenMode::read_random);
}

uint64_t PieceStore::get_write_count() const { return state_->write_count; }

uint64_t PieceStore::get_written_bytes() const { return state_->written_bytes; }

Bytes PieceStore::read_range(const PieceId& id, uint64_t offset, size_t size) const {
  try {
    return read_range_around_damage(*open_piece(id), offset, size);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) throw;
    throw_error(ErrorCode::corrupt_data, "snapshot piece {}: {}", to_hex(id.digest), error.what());
  }
}

void PieceStore::mark_all_unverified() const {
  const std::vector<std::string> names = state_->file_system.list_directory(state_->directory);
  const std::lock_guard lock(state_->mutex);
  state_->unverified_names = {names.begin(), names.end()};
}

std::vector<PieceId> PieceStore::list_unverified_pieces(const std::set<PieceId>& pieces) const {
  const std::lock_guard lock(state_->mutex);
  std::vector<PieceId> unverified_pieces;
  std::ranges::copy_if(pieces, std::back_inserter(unverified_pieces), [&](const PieceId& id) {
    return state_->unverified_names.contains(to_hex(id.digest));
  });
  return unverified_pieces;
}

void PieceStore::verify_piece(const PieceId& id) const {
  try {
    read_piece(id);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) throw;
    if (error.get_code() == ErrorCode::corrupt_data) spdlog::error("{}", error.what());
  }
  const std::lock_guard lock(state_->mutex);
  state_->unverified_names.erase(to_hex(id.digest));
}

void PieceStore::mark_damaged(const PieceId& id) const {
  state_->change_damaged_pieces([&](std::set<PieceId>& damaged_pieces) { damaged_pieces.insert(id); });
}

bool PieceStore::has_damaged_piece() const { return state_->has_damaged_piece; }

std::set<PieceId> PieceStore::get_damaged_pieces() const {
  const std::lock_guard lock(state_->mutex);
  return state_->damaged_pieces;
}

void PieceStore::clear_damage_marks(const std::set<PieceId>& pieces) const {
  state_->change_damaged_pieces([&](std::set<PieceId>& damaged_pieces) {
    for (const PieceId& id : pieces) damaged_pieces.erase(id);
  });
}

void PieceStore::remove_damaged_pieces() const {
  for (const PieceId& id : get_damaged_pieces()) {
    if (state_->file_system.has_path(get_path(id)))
      state_->file_system.rename_file(get_path(id), get_path(id).string() + unreadable_suffix);
  }
  sync_names();
}

void PieceStore::restore_unreadable_pieces() const {
  FileSystem& file_system = state_->file_system;
  for (const std::filesystem::path name : file_system.list_directory(state_->directory)) {
    if (name.extension() != unreadable_suffix || !is_piece_name(name.stem().string())) continue;
    const std::filesystem::path path = state_->directory / name;
    const Result<Digest> digest =
        capture_error([&] { return compute_file_digest(*file_system.open_file(path, OpenMode::read_only)); });
    if (std::holds_alternative<Error>(digest)) continue;
    if (to_hex(std::get<Digest>(digest)) == name.stem().string()) {
      publish_file(file_system, path, state_->directory / name.stem());
    } else {
      file_system.remove_file(path);
    }
  }
}

}  // namespace lemark
