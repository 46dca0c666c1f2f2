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
  ConfigurationProofFormatter formatter;
  std::string text = formatter.format_header(evidence_format_name, history);
  text += formatter.format_lines(history, number);
  std::set<std::string> key_lines;
  const auto add_chain = [&](const KeyChain& chain) {
    text += formatter.format_lines(history, chain.configuration_number);
    for (const KeyAdditionProof& proof : authorization.key_additions) {
      if (std::ranges::count(chain.certificates, proof.addition.certificate) == 0) continue;
      const VerifiedReceipt addition = verify_receipt(history, to_string_view(proof.receipt_text));
      text += formatter.format_lines(history, addition.certificate.checkpoint.configuration_number);
      key_lines.insert(format_proof_line("key", encode_fields(proof)));
    }
  };
  // The file omits the later configurations.
  const TransferSigners signers =
      verify_authorization(history.copy_prefix(number), std::get<TransferBody>(parse_leaf(receipt.leaf).body),
                           payload, authorization);
  add_chain(signers.signer);
  std::string condition_line;
  if (signers.approver) {
    add_chain(*signers.approver);
    condition_line = format_proof_line("condition", encode_fields(authorization.approved_condition.value()));
  }
  // The payload is compared under the entry's configuration. The next one shows when that has ended.
  const Configuration& certifying = history.get_certifying_configuration(receipt.certificate.checkpoint);
  const EntryConfigurations configurations(history);
  const Leaf leaf = parse_leaf(receipt.leaf);
  const Configuration* executing = configurations.find_configuration(leaf.id.index, certifying);
  if (executing != nullptr && executing->number < number) {
    text += formatter.format_lines(history, executing->number);
    text += formatter.format_lines(history, executing->number + 1);
  }
  const Configuration* opening = configurations.find_opening_configuration(leaf, certifying);
  if (opening != nullptr && opening != executing) text += formatter.format_lines(history, opening->number);
  if (link) {
    const Checkpoint linked = verify_signed_note(history, to_string_view(link->signed_note)).checkpoint;
    text += formatter.format_lines(history, linked.configuration_number);
  }
  return fmt::format("{}{}{}{}{}{}", text, format_proof_line("receipt", to_byte_view(receipt_text)),
                     format_proof_line("authorization", encode_fields(payload, authorization)),
                     fmt::join(key_lines, ""), condition_line,
                     link ? format_proof_line("consistency", encode_fields(*link)) : "");
}

VerifiedEvidence verify_evidence(ConfigurationHistory& history, std::istream& input) {
  // Every link is read before anything is verified, since a later one may revoke a certificate.
  ProofFileReader reader(input, evidence_format_name, history);
  const Bytes receipt_text = reader.read_value("receipt");
  const Bytes encoded_authorization = reader.read_value("authorization");
  Authorization authorization;
  while (authorization.key_additions.size() < max_key_certificate_count) {
    const std::optional<Bytes> encoded = reader.read_optional_value("key");
    if (!encoded) break;
    authorization.key_additions.push_back(decode_value<KeyAdditionProof>(*encoded));
  }
  if (const std::optional<Bytes> encoded = reader.read_optional_value("condition")) {
    validate_transfer_condition(
        authorization.approved_condition.emplace(decode_value<ConditionProof>(*encoded)).condition);
  }
  const std::optional<Bytes> encoded_link = reader.read_optional_value("consistency");
  reader.expect_end();

  VerifiedEvidence evidence{verify_receipt(history, to_string_view(receipt_text))};
  evidence.unknown_recoveries = reader.list_added_recoveries();
  const Leaf leaf = parse_leaf(evidence.receipt.leaf);
  if (!has_transfer_body(leaf.kind)) throw_error(ErrorCode::invalid_argument, "the entry is not a transfer");
  for (const auto& [addition_text, addition] : authorization.key_additions) {
    const VerifiedReceipt addition_receipt = verify_receipt(history, to_string_view(addition_text));
    verify_key_addition(parse_leaf(addition_receipt.leaf), std::get<TransferBody>(leaf.body).fields.member,
                        addition);
    authorization.certificates.push_back(addition.certificate);
  }
  ByteReader fields(encoded_authorization);
  fields.read_fields(evidence.payload, authorization);
  fields.expect_end();
  evidence.signers =
      verify_authorization(history, std::get<TransferBody>(leaf.body), evidence.payload, authorization);
  if (authorization.approved_condition && !evidence.signers.approver)
    throw_error(ErrorCode::invalid_argument, "the evidence has a condition, but no accepted approval");
  if (encoded_link) {
    evidence.linked_checkpoint = verify_checkpoint_link(history, evidence.receipt.certificate.checkpoint,
                                                        decode_value<CheckpointLink>(*encoded_link));
  }
  return evidence;
}

}  // namespace lemark
