#pragma once

// Frames before format version 4 stored no permanent keys. After an upgrade, `key_import` entries bring the
// keys of those frames into the state, range by range. So the state stays a function of the log, and neither
// a restart, an audit from a snapshot nor a disaster recovery reads older history.

#include "ledger/entry_payments.h"
#include "ledger/stored_keys.h"

namespace lemark {

// What the whole frames from first_index through last_index contribute, in their order.
struct KeyImportContent {
  LogIndex first_index = 0;
  LogIndex last_index = first_index - 1;
  KeyLists keys;
  std::vector<EntryPayment> payments;  // The records of markers, for history's index.
  bool lacks_keys = false;             // The frames are lost, so `keys` has only what has survived elsewhere.

  // `frame` follows last_index, and `batches` are its decompressed batches.
  void add_frame(const FrameContent& frame, std::span<const SharedBatch> batches);
  // For a transfer whose frame is lost. A marker's records are in its payload, and so are lost too.
  void add_reference(const TransferFields& fields);
  Digest compute_digest() const;
  static auto tie_fields(auto& self) {
    return std::tie(self.first_index, self.last_index, self.keys, self.payments, self.lacks_keys);
  }
};

// The body of a `key_import` entry. Each signer has read the content from its own history, so one bad replica
// cannot omit or add a key.
struct KeyImport {
  KeyImportContent content;
  std::vector<ReplicaSignature> signatures;

  static auto tie_fields(auto& self) { return std::tie(self.content, self.signatures); }
};

Bytes encode_key_import_statement(std::string_view origin, const Digest& content_digest);
// Returns nullopt for an entry of another kind. Throws Error(invalid_argument).
std::optional<KeyImport> parse_key_import(const ControlEntry& entry);

struct KeyImportProgress {
  LogIndex imported_index = 0;  // At most target_index.
  LogIndex target_index = 0;    // The last entry of a frame before version 4.
  Timestamp lost_key_time = 0;  // The ledger time of the last import that lacks keys, or 0.

  // Only then, and without lacks_keys, does the absence of a key prove that no entry has used it.
  bool is_complete() const { return imported_index == target_index; }
  bool lacks_keys() const { return lost_key_time != 0; }
  bool is_upgraded() const { return target_index > 0; }
  // Applies the import of a frame, if it has one, and returns its keys. Throws Error(invalid_argument).
  KeyLists apply_import(const Configuration& configuration, FormatVersion frame_version,
                        std::span<const ControlEntry> entries, bool has_batches, Timestamp ledger_time);
  static auto tie_fields(auto& self) {
    return std::tie(self.imported_index, self.target_index, self.lost_key_time);
  }
};

}  // namespace lemark
