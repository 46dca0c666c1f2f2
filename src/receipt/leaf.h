#pragma once

// Ledger leaves. Encoding: "lemark/leaf/v1", u8 kind, term, index, ledger time, then the body: the
// fields of TransferBody for a transfer or an event, and otherwise a length-prefixed byte string.

#include <string>
#include <variant>

#include "operations/outcome.h"
#include "receipt/batch.h"

namespace lemark {

enum class EntryKind : uint8_t {
  genesis = 0,     // Body: the digest of configuration 0. Term, index and ledger time are 0.
  transfer = 1,    // Any Operation other than a command. It is final.
  checkpoint = 2,  // Empty body.
  term_start = 3,  // Body: the leader's ElectionCertificate.
  nonce = 4,       // Body: the ID and fresh nonce of a replica that lost its signer state.
  snapshot = 5,
  governance = 6,
  configuration = 7,
  key_import = 8,  // Body: the SHA-256 of a KeyImport, whose keys would let a reader test guessed references.
  event = 9,       // A command, or the opening of a payment that waits. It moves no money.
};

constexpr bool has_transfer_body(EntryKind kind) {
  return kind == EntryKind::transfer || kind == EntryKind::event;
}

struct TransferBody {
  TransferFields fields;
  Digest signature_commitment{};
  ExecutionResult result;

  static auto tie_fields(auto& self) { return std::tie(self.fields, self.signature_commitment, self.result); }
};

struct Leaf {
  EntryKind kind = EntryKind::genesis;
  EntryId id;
  Timestamp ledger_time = 0;
  std::variant<ByteView, TransferBody> body;  // TransferBody exactly if kind is `transfer` or `event`.
};

// `transfer` or `event`. Throws Error(invalid_argument) if the operation is unknown.
EntryKind get_entry_kind(const TransferBody& body);

// True if the entry has opened a payment. A later transfer leaf with the same fields ends that.
inline bool is_opening_event(const Leaf& leaf) {
  return leaf.kind == EntryKind::event && std::get<TransferBody>(leaf.body).result.outcome == Outcome::queued;
}

// True if the entry moved money.
inline bool is_settled_transfer(const Leaf& leaf) {
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  return body != nullptr && body->fields.operation == Operation::transfer &&
         body->result.outcome == Outcome::settled;
}

inline bool names_account(const TransferFields& fields, std::string_view account, std::string_view currency) {
  return fields.currency == currency &&
         (fields.debtor_account == account || fields.creditor_account == account);
}

// Appends the canonical encoding of `leaf` to `output`.
void append_leaf(const Leaf& leaf, Bytes& output);
// The result's views point into `encoded`. Throws Error(invalid_argument).
Leaf parse_leaf(ByteView encoded);

// Leaf 0 of the ledger whose configuration 0 has `genesis_digest`.
Bytes encode_genesis_leaf(const Digest& genesis_digest);

// For reserving and estimating memory.
constexpr size_t typical_leaf_bytes = 256;

// Encoded leaves with consecutive indexes, in one buffer.
class LeafList {
 public:
  // Returns the encoding of `leaf`, valid until the next append.
  ByteView append(const Leaf& leaf) {
    append_leaf(leaf, buffer_);
    end_offsets_.push_back(buffer_.size());
    return get_leaf(size() - 1);
  }
  void append_encoded(ByteView leaf) {
    buffer_.insert(buffer_.end(), leaf.begin(), leaf.end());
    end_offsets_.push_back(buffer_.size());
  }
  void reserve(size_t leaf_count, size_t byte_count) {
    end_offsets_.reserve(leaf_count);
    buffer_.reserve(byte_count);
  }
  void clear() {
    buffer_.clear();
    end_offsets_.clear();
  }
  ByteView get_leaf(size_t offset) const {
    const size_t begin = offset == 0 ? 0 : end_offsets_[offset - 1];
    return ByteView(buffer_).subspan(begin, end_offsets_[offset] - begin);
  }
  size_t size() const { return end_offsets_.size(); }

 private:
  Bytes buffer_;
  std::vector<size_t> end_offsets_;
};

std::string format_transaction_id(EntryId id);
EntryId parse_transaction_id(std::string_view text);

}  // namespace lemark
