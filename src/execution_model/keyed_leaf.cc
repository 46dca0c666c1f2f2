#include "execution_model/keyed_leaf.h"

#include "common/codec.h"

namespace lemark {
namespace {

// In `pattern`, '#' stands for one of `digits`.
bool starts_with_pattern(std::string_view text, std::string_view pattern, std::string_view digits) {
  return std::ranges::equal(text.substr(0, pattern.size()), pattern, [&](char character, char expected) {
    return expected == '#' ? digits.find(character) != std::string_view::npos : character == expected;
  });
}

// A reference is printable ASCII, so it has no other white space.
std::string_view remove_outer_spaces(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

}  // namespace

KeyedLeaf::KeyedLeaf(const Leaf& leaf, FormatVersion frame_version, SignedItem signed_item)
    : Leaf(leaf),
      frame_version(frame_version),
      batch(signed_item.batch),
      item(signed_item.item),
      advancing_batches(std::move(signed_item.advancing_batches)) {
  const auto* transfer = std::get_if<TransferBody>(&body);
  if (transfer == nullptr) return;
  const TransferFields& fields = transfer->fields;
  reference_key = spelling_key = compute_name_key(fields.member, fields.reference);
  debtor_key = compute_name_key(fields.currency, fields.debtor_account);
  creditor_key = compute_name_key(fields.currency, fields.creditor_account);

  constexpr std::string_view uuid_pattern = "########-####-####-####-############";
  std::string_view reference = remove_outer_spaces(fields.reference);
  has_uuid = reference.size() == uuid_pattern.size() &&
             starts_with_pattern(reference, uuid_pattern, "0123456789abcdefABCDEF");
  is_marker = fields.operation == Operation::open_account &&
              starts_with_pattern(reference, "lemark-message/################/", "0123456789abcdef");
  constexpr std::string_view hold_prefix = "lemark-message/held/";
  is_hold =
      reference.starts_with(hold_prefix) && reference.find('/', hold_prefix.size()) < reference.size() - 1;
  std::array<char, uuid_pattern.size()> lower_case{};
  if (has_uuid) {
    std::ranges::transform(reference, lower_case.begin(),
                           [](char character) { return static_cast<char>(character | 0x20); });
    reference = {lower_case.data(), lower_case.size()};
  }
  if (frame_version >= format_version_4 && reference != fields.reference)
    reference_key = compute_name_key(fields.member, reference);

  const std::optional<PaymentIdentity>& identity = get_condition().identity;
  if (!identity) return;
  if (identity->message_key != 0)
    message_key =
        compute_name_key(fields.member, fmt::format("lemark-message/{:016x}/0", identity->message_key));
  auto* key = fingerprint_keys.begin();
  for (const Fingerprint& fingerprint : identity->fingerprints) {
    const auto [high, low] =
        compute_name_key(fields.member, to_string_view(get_object_bytes(std::span(&fingerprint.value, 1))));
    *key++ = {high, low / 2 * 2 + (fingerprint.is_weak ? 1 : 0)};
  }
}

const TransferCondition& KeyedLeaf::get_condition() const {
  static const TransferCondition empty_condition;
  return item != nullptr ? item->condition : empty_condition;
}

TimeReport read_time_report(const Leaf& leaf) {
  if (leaf.kind != EntryKind::checkpoint || std::get<ByteView>(leaf.body).size() <= sizeof(Digest)) return {};
  return decode_value<TimeReport>(std::get<ByteView>(leaf.body).subspan(sizeof(Digest)));
}

bool is_stated_duplicate(const Leaf& leaf) {
  const ExecutionResult& result = std::get<TransferBody>(leaf.body).result;
  return result.outcome == Outcome::duplicate && result.detail != 0 &&
         static_cast<LogIndex>(result.detail) < leaf.id.index;
}

}  // namespace lemark
