#include "receipt/evidence.h"

#include "common/codec.h"
#include "receipt/entry_configurations.h"
#include "receipt/proof_file.h"

namespace lemark {
namespace {

constexpr std::string_view evidence_format_name = "lemark/evidence";

Checkpoint verify_checkpoint_link(const ConfigurationHistory& history, const Checkpoint& receipt_checkpoint,
                                  const CheckpointLink& link) {
  const Checkpoint linked = verify_signed_note(history, to_string_view(link.signed_note)).checkpoint;
  const bool is_older = linked.id.index < receipt_checkpoint.id.index;
  const Checkpoint& older = is_older ? linked : receipt_checkpoint;
  const Checkpoint& newer = is_older ? receipt_checkpoint : linked;
  try {
    verify_consistency(older.get_tree_size(), older.root, newer.get_tree_size(), newer.root,
                       link.consistency_proof);
  } catch (const Error& error) {
    throw_error(error.get_code(), "the consistency proof does not verify: {}", error.what());
  }
  return linked;
}

}  // namespace

std::string format_evidence(const ConfigurationHistory& history, std::string_view receipt_text,
                            ByteView payload, const Authorization& authorization,
                            const std::optional<CheckpointLink>& link) {
  const VerifiedReceipt receipt = verify_receipt(history, receipt_text);
  const uint64_t number = receipt.certificate.checkpoint.configuration_number;
  const std::string_view member = std::get<TransferBody>(parse_leaf(receipt.leaf).body).fields.member;
  ConfigurationProofFormatter formatter;
  std::string text = formatter.format_header(evidence_format_name, history);
  text += formatter.format_lines(history, number);
  if (const auto* configuration =
          find_configuration_with_key(history.copy_prefix(number), member, authorization.public_key))
    text += formatter.format_lines(history, configuration->number);
  // The payload is compared under the entry's configuration. The next one shows when that has ended.
  const Configuration& certifying = history.get_certifying_configuration(receipt.certificate.checkpoint);
  const EntryConfigurations configurations(history);
  const Leaf leaf = parse_leaf(receipt.leaf);
  const Configuration* executing = configurations.find_configuration(leaf.id.index, certifying);
  if (executing != nullptr && executing->number < number) {
    text += formatter.format_lines(history, executing->number);
    text += formatter.format_lines(history, executing->number + 1);
  }
  if (executing != nullptr && !payload.empty()) {
    const Timestamp created_at = std::get<TransferBody>(leaf.body).fields.created_at;
    for (const Configuration* opening : configurations.list_opening_configurations(*executing, created_at)) {
      if (opening == nullptr) continue;
      text += formatter.format_lines(history, opening->number);
      text += formatter.format_lines(history, opening->number + 1);
    }
  }
  if (link) {
    const Checkpoint linked = verify_signed_note(history, to_string_view(link->signed_note)).checkpoint;
    text += formatter.format_lines(history, linked.configuration_number);
  }
  return fmt::format("{}{}{}{}", text, format_proof_line("receipt", to_byte_view(receipt_text)),
                     format_proof_line("authorization", encode_fields(payload, authorization)),
                     link ? format_proof_line("consistency", encode_fields(*link)) : "");
}

VerifiedEvidence verify_evidence(ConfigurationHistory& history, std::istream& input) {
  // Every link is read before anything is verified, since a later one may revoke a certificate.
  ProofFileReader reader(input, evidence_format_name, history);
  const Bytes receipt_text = reader.read_value("receipt");
  const Bytes encoded_authorization = reader.read_value("authorization");
  const std::optional<Bytes> encoded_link = reader.read_optional_value("consistency");
  reader.expect_end();

  VerifiedEvidence evidence{verify_receipt(history, to_string_view(receipt_text))};
  evidence.unknown_recoveries = reader.list_added_recoveries();
  const Leaf leaf = parse_leaf(evidence.receipt.leaf);
  if (!has_transfer_body(leaf.kind)) throw_error(ErrorCode::invalid_argument, "the entry is not a transfer");
  Authorization authorization;
  ByteReader fields(encoded_authorization);
  fields.read_fields(evidence.payload, authorization);
  fields.expect_end();
  verify_authorization(history, std::get<TransferBody>(leaf.body), evidence.payload, authorization);
  if (encoded_link) {
    evidence.linked_checkpoint = verify_checkpoint_link(history, evidence.receipt.certificate.checkpoint,
                                                        decode_value<CheckpointLink>(*encoded_link));
  }
  return evidence;
}

}  // namespace lemark
