#pragma once

#include <string>

#include "receipt/checkpoint.h"
#include "receipt/configuration_history.h"
#include "receipt/leaf.h"
#include "receipt/merkle.h"

namespace lemark {

// Receipts for consecutive entries, which share one range proof and one certificate.
struct ReceiptRange {
  LogIndex first_index = 0;
  LeafList leaves;
  MerkleProof range_proof;
  std::shared_ptr<const CommitCertificate> certificate;
};

// Checks the leaves against the certificate's root, but not the certificate's signatures.
// Returns the leaf hashes. Throws Error(bad_signature).
std::vector<Digest> verify_receipt_range(const ReceiptRange& range);

// The C2SP tlog-proof file of entry `index`. `configuration` is the one that the certificate names.
std::string format_receipt(const Configuration& configuration, const ReceiptRange& range, LogIndex index);
// The files of all entries of `range`, in order, at a constant cost per entry.
std::vector<std::string> format_receipts(const Configuration& configuration, const ReceiptRange& range);

struct VerifiedReceipt {
  Bytes leaf;  // Decode with parse_leaf.
  CommitCertificate certificate;
};

constexpr std::string_view receipt_header = "c2sp.org/tlog-proof@v1";
constexpr size_t max_receipt_bytes = size_t{16} << 20;

// Verifies a signed note offline, as verify_receipt does for the note inside a receipt.
CommitCertificate verify_signed_note(const ConfigurationHistory& history, std::string_view note);

// Verifies a tlog-proof file offline. Throws an Error that says what is wrong.
VerifiedReceipt verify_receipt(const ConfigurationHistory& history, std::string_view receipt_text);

}  // namespace lemark
