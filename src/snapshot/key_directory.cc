#include "snapshot/key_directory.h"

namespace lemark {
namespace {

constexpr size_t max_directory_run_count = 4096;

}  // namespace

void KeyDirectory::load_runs(const PieceReader& read_piece) {
  std::vector<KeyRunDescriptor> descriptors;
  for (const PieceId& piece : pieces) {
    for (const KeyRunDescriptor& run : decode_value<std::vector<KeyRunDescriptor>>(read_piece(piece))) {
      if (run.level >= key_level_count)
        throw_error(ErrorCode::invalid_argument, "a key run has level {}, expected less than {}", run.level,
                    key_level_count);
      descriptors.push_back(run);
    }
  }
  runs = std::make_shared<const std::vector<KeyRunDescriptor>>(std::move(descriptors));
}

KeyDirectory write_key_directory(const PieceStore& store, const KeyLevels& keys,
                                 const KeyDirectory& previous) {
  KeyDirectory directory{
      keys.get_cursors(), {}, std::make_shared<const std::vector<KeyRunDescriptor>>(keys.list_descriptors())};
  const std::set<PieceId> stored_pieces(previous.pieces.begin(), previous.pieces.end());
  std::vector<KeyRunDescriptor> piece_runs;
  for (const KeyRunDescriptor& run : *directory.runs) {
    piece_runs.push_back(run);
    if (run.piece.id.digest.front() != 0 && piece_runs.size() < max_directory_run_count &&
        &run != &directory.runs->back()) {
      continue;
    }
    const Bytes content = encode_fields(piece_runs);
    piece_runs.clear();
    const PieceId& id = directory.pieces.emplace_back(compute_piece_id(content));
    if (!stored_pieces.contains(id)) store.write_piece(id, content);
  }
  return directory;
}

}  // namespace lemark
