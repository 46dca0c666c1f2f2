#include "receipt/shortcut.h"

#include "common/codec.h"
#include "common/text.h"
#include "receipt/byte_delta.h"
#include "receipt/receipt.h"

namespace lemark {
namespace {

// The link is `prefix`, the base64 of the result of `parts`, and `suffix`.
struct Shortcut {
  uint64_t number = 0;
  uint64_t base_number = 0;
  ByteView prefix;
  std::vector<DeltaPart> parts;
  ByteView suffix;

  static auto tie_fields(auto& self) {
    return std::tie(self.number, self.base_number, self.prefix, self.parts, self.suffix);
  }
};

Bytes encode_signers(const Configuration& configuration) {
  Bytes encoded = encode_fields(configuration.governor_threshold, configuration.governors);
  for (const ReplicaRecord& replica : configuration.replicas) {
    if (replica.is_voter) ByteWriter(encoded).write_fields(replica.key_name, replica.public_key);
  }
  return encoded;
}

}  // namespace

// The content is the last word of the second line.
SplitLink split_link(std::string_view link) {
  const size_t end = link.find('\n', link.find('\n') + 1);
  const size_t begin = link.find_last_of(" \n", end - 1) + 1;
  return {to_byte_view(link.substr(0, begin)), parse_base64(link.substr(begin, end - begin)),
          to_byte_view(link.substr(end))};
}

std::string join_link(const SplitLink& link) {
  return fmt::format("{}{}{}", to_string_view(link.prefix), to_base64(link.content),
                     to_string_view(link.suffix));
}

SignedProposal get_link_proposal(const ConfigurationHistory& history, uint64_t number) {
  const Bytes content = split_link(history.get_link(number)).content;
  if (history.find_resume_checkpoint(number - 1) != nullptr) return decode_value<SignedProposal>(content);
  return decode_value<SignedProposal>(std::get<ByteView>(parse_leaf(content).body));
}

bool has_executed(const ConfigurationHistory& history, const Proposal& proposal) {
  const uint64_t number = proposal.configuration.number;
  const Configuration* existing = history.find_configuration(number);
  return number > 0 && existing != nullptr && *existing == proposal.configuration &&
         encode_fields(get_link_proposal(history, number).proposal.recovery) ==
             encode_fields(proposal.recovery);
}

bool changes_signers(const ConfigurationHistory& history, uint64_t number) {
  return encode_signers(*history.find_configuration(number)) !=
         encode_signers(*history.find_configuration(number - 1));
}

bool requires_predecessor(const ConfigurationHistory& history, uint64_t number) {
  if (history.find_resume_checkpoint(number - 1) != nullptr) return true;
  const SignedProposal signed_proposal = get_link_proposal(history, number);
  return history.find_configuration(number - 1)->find_member(signed_proposal.signatures.front().name) !=
         nullptr;
}

Bytes encode_shortcut(const ConfigurationHistory& history, uint64_t number, uint64_t base_number) {
  const SplitLink link = split_link(history.get_link(number));
  const Bytes base = encode_fields(*history.find_configuration(base_number));
  return encode_fields(
      Shortcut{number, base_number, link.prefix, compute_delta(base, link.content), link.suffix});
}

void apply_shortcut(ConfigurationHistory& history, ByteView encoded) {
  const auto shortcut = decode_value<Shortcut>(encoded);
  if (history.find_configuration(shortcut.number) != nullptr) return;
  const Configuration* base = history.find_configuration(shortcut.base_number);
  if (base == nullptr) {
    throw_error(ErrorCode::invalid_argument,
                "the shortcut to configuration {} needs the unknown configuration {}", shortcut.number,
                shortcut.base_number);
  }
  Bytes content = apply_delta(encode_fields(*base), shortcut.parts, max_receipt_bytes);
  history.add_shortcut(shortcut.number, join_link({shortcut.prefix, std::move(content), shortcut.suffix}));
}

}  // namespace lemark
