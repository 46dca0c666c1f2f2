#pragma once

// An evidence file proves one transfer, its payload and its member's signature to whoever has genesis.toml.

#include <istream>

#include "receipt/authorization.h"
#include "receipt/receipt.h"
#include "receipt/recovery.h"

namespace lemark {

// Links the receipt's checkpoint to another one, which may be older or newer.
struct CheckpointLink {
  Bytes signed_note;
  MerkleProof consistency_proof;

  static auto tie_fields(auto& self) { return std::tie(self.signed_note, self.consistency_proof); }
};

std::string format_evidence(const ConfigurationHistory& history, std::string_view receipt_text,
                            ByteView payload, const Authorization& authorization,
                            const std::optional<CheckpointLink>& link);

struct VerifiedEvidence {
  VerifiedReceipt receipt;
  Bytes payload;
  std::optional<Checkpoint> linked_checkpoint;  // Consistent with that of the receipt.
  // Those that only the file proves. The transfer is in the current ledger only if governors confirm them.
  std::vector<Recovery> unknown_recoveries;
};

// Extends `history` by the file's links. Throws an Error that says what is wrong.
VerifiedEvidence verify_evidence(ConfigurationHistory& history, std::istream& input);

}  // namespace lemark
