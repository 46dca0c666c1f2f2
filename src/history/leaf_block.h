#pragma once

// The stored form of a block of leaves: version 1, and then each leaf as its differences from the previous
// one. A varint has a bit for each field that differs, in the order of LeafFields::tie_fields. An integer
// follows as the zigzag varint of its difference, a digest in full, and a string as the varint lengths of the
// common prefix and of the rest, and that rest.

#include "receipt/leaf.h"

namespace lemark {

// The fields of a leaf of any kind. Those that its kind lacks keep their previous values.
struct LeafFields {
  std::string reference;
  Timestamp created_at = 0;
  std::string debtor_account;
  std::string creditor_account;
  uint64_t amount_minor = 0;
  Digest payload_digest{};
  uint64_t debtor_sequence = 0;
  uint64_t creditor_sequence = 0;
  std::string currency;
  Digest signature_commitment{};
  std::string member;
  Timestamp ledger_time = 0;
  EntryKind kind = EntryKind::transfer;
  Outcome outcome = Outcome::settled;
  Operation operation = Operation::transfer;
  int64_t detail = 0;
  Term term = 0;
  LogIndex index = 0;  // It rises by one before each leaf.
  std::string control_body;

  static auto tie_fields(auto& self) {
    return std::tie(self.reference, self.created_at, self.debtor_account, self.creditor_account,
                    self.amount_minor, self.payload_digest, self.debtor_sequence, self.creditor_sequence,
                    self.currency, self.signature_commitment, self.member, self.ledger_time, self.kind,
                    self.outcome, self.operation, self.detail, self.term, self.index, self.control_body);
  }
};

class LeafBlockWriter {
 public:
  LeafBlockWriter() { reset_block(); }

  void append_leaf(const Leaf& leaf);
  SharedBytes copy_block() const { return SharedBytes(to_bytes(block_)); }
  void reset_block();

 private:
  LeafFields previous_;
  Bytes block_;
  Bytes differences_;  // Of the current leaf.
};

// Throws an Error if `block` is malformed.
LeafList decode_leaf_block(ByteView block);

}  // namespace lemark
