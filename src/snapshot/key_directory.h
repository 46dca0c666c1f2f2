#pragma once

// The manifest does not list the runs of permanent keys, whose number has no limit. It lists directory
// pieces, each with about 256 KeyRunDescriptors. A run's digest decides whether a piece ends after it, so a
// snapshot writes only the pieces around the runs that it changes.

#include "snapshot/key_levels.h"

namespace lemark {

struct KeyDirectory {
  KeyMergeCursors cursors;
  std::vector<PieceId> pieces;
  // The content of `pieces`. Empty in a parsed manifest, until load_runs.
  std::shared_ptr<const std::vector<KeyRunDescriptor>> runs =
      std::make_shared<std::vector<KeyRunDescriptor>>();

  bool is_loaded() const { return pieces.empty() || !runs->empty(); }
  void load_runs(const PieceReader& read_piece);
  static auto tie_fields(auto& self) { return std::tie(self.cursors, self.pieces); }
};

// Stores the directory of `keys`, except the pieces that `previous` has.
KeyDirectory write_key_directory(const PieceStore& store, const KeyLevels& keys,
                                 const KeyDirectory& previous);

}  // namespace lemark
