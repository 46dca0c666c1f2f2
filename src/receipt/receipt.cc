#include "receipt/receipt.h"

#include "common/text.h"
#include "receipt/certified_leaf.h"
#include "receipt/line_reader.h"

namespace lemark {
namespace {

std::vector<Digest> hash_leaves(const LeafList& leaves) {
  std::vector<Digest> leaf_hashes(leaves.size());
  for (size_t offset = 0; offset < leaves.size(); ++offset)
    leaf_hashes[offset] = hash_leaf(leaves.get_leaf(offset));
  return leaf_hashes;
}

// The part of a receipt before its signed note.
std::string format_proof(const ReceiptRange& range, LogIndex index, const MerkleProof& proof) {
  std::string text = fmt::format("{}\nextra {}\nindex {}\n", receipt_header,
                                 to_base64(range.leaves.get_leaf(index - range.first_index)), index);
  for (const Digest& hash : proof) text += to_base64(hash) + "\n";
  return text + "\n";
}

// A drill keeps the earlier checkpoints. parse_note_signatures requires the origin of their configuration.
std::string_view select_note_origin(const ConfigurationHistory& history, std::string_view note) {
  const std::string& origin = history.get_genesis().origin;
  return note.substr(0, note.find('\n')) == origin ? origin : history.get_latest().origin;
}

}  // namespace

std::vector<Digest> verify_receipt_range(const ReceiptRange& range) {
  if (!range.certificate) throw_error(ErrorCode::bad_signature, "receipt range has no certificate");
  std::vector<Digest> leaf_hashes = hash_leaves(range.leaves);
  const Checkpoint& checkpoint = range.certificate->checkpoint;
  verify_range(leaf_hashes, range.first_index, checkpoint.get_tree_size(), range.range_proof,
               checkpoint.root);
  return leaf_hashes;
}

std::string format_receipt(const Configuration& configuration, const ReceiptRange& range, LogIndex index) {
  const MerkleProof proof =
      expand_inclusion_proof(hash_leaves(range.leaves), range.first_index,
                             range.certificate->checkpoint.get_tree_size(), range.range_proof, index);
  return format_proof(range, index, proof) + format_signed_note(configuration, *range.certificate);
}

std::vector<std::string> format_receipts(const Configuration& configuration, const ReceiptRange& range) {
  const std::string note = format_signed_note(configuration, *range.certificate);
  std::vector<std::string> texts;
  for (const MerkleProof& proof :
       expand_inclusion_proofs(hash_leaves(range.leaves), range.first_index,
                               range.certificate->checkpoint.get_tree_size(), range.range_proof)) {
    texts.push_back(format_proof(range, range.first_index + texts.size(), proof) + note);
  }
  return texts;
}

CommitCertificate verify_signed_note(const ConfigurationHistory& history, std::string_view note) {
  const Checkpoint checkpoint = parse_note_checkpoint(select_note_origin(history, note), note);
  const Configuration& configuration = history.get_certifying_configuration(checkpoint);
  CommitCertificate certificate{checkpoint, parse_note_signatures(configuration, note)};
  for (uint64_t number = configuration.number; certificate.signatures.empty() && number > 0; --number) {
    if (history.find_resume_checkpoint(number - 1) == nullptr) continue;
    throw_error(
        ErrorCode::bad_signature,
        "no replica of configuration {} has signed it; it may be from entries that the disaster recovery to "
        "configuration {} discarded",
        configuration.number, number);
  }
  verify_commit_certificate(configuration, certificate);
  return certificate;
}

VerifiedReceipt verify_receipt(const ConfigurationHistory& history, std::string_view receipt_text) {
  if (receipt_text.size() > max_receipt_bytes) {
    throw_error(ErrorCode::invalid_argument, "receipt has {} bytes, the limit is {}", receipt_text.size(),
                max_receipt_bytes);
  }
  const std::string text = normalize_text_file(receipt_text);
  LineReader reader(text);
  reader.expect_line("receipt header", receipt_header);
  VerifiedReceipt receipt;
  receipt.leaf = parse_base64(reader.read_line("extra", "extra "));
  const LogIndex index = parse_decimal("index", reader.read_line("index", "index "));
  MerkleProof proof;
  for (auto line = reader.read_line("proof"); !line.empty(); line = reader.read_line("proof")) {
    proof.push_back(to_byte_array<Digest>("proof hash", parse_base64(line)));
  }
  receipt.certificate = verify_signed_note(history, reader.get_remaining());
  const Checkpoint& checkpoint = receipt.certificate.checkpoint;
  verify_inclusion(hash_leaf(receipt.leaf), index, checkpoint.get_tree_size(), proof, checkpoint.root);
  if (const EntryId id = parse_certified_leaf(receipt.leaf).id;
      id.index != index || id.term > checkpoint.id.term) {
    throw_error(ErrorCode::bad_signature, "leaf has ID {}, but is at index {} under a checkpoint of term {}",
                format_transaction_id(id), index, checkpoint.id.term);
  }
  return receipt;
}

}  // namespace lemark
