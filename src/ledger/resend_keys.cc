#include "ledger/resend_keys.h"

#include <absl/strings/ascii.h>

#include "common/codec.h"
#include "ledger/identifier_keys.h"

namespace lemark {
namespace {

enum class KeyKind : uint8_t {
  dated_identity,
  dated_plain,
  plain_message,
  plain_without_transaction_id,
  plain_with_transaction_id,
  flagged_transaction_id,
  flagged_without_transaction_id,
  flagged_with_transaction_id,
  flagged_instruction,
  message_transaction,
  flagged_amount,
};

// Stands for every MsgId, EndToEndId or InstrId.
constexpr ShortDigest any_identifier = unknown_message_key;
// Stands for an identifier that ElementScanner cannot read.
constexpr ShortDigest unreadable_identifier = any_identifier - 1;

// A payment with `identifier` records a key for each of these.
std::array<ShortDigest, 2> list_recorded_identifiers(std::optional<ShortDigest> identifier) {
  return {identifier.value_or(unreadable_identifier), any_identifier};
}

// Every payment whose identifier can equal `identifier` has recorded a key for one of these.
std::vector<ShortDigest> list_matching_identifiers(std::optional<ShortDigest> identifier) {
  if (!identifier) return {any_identifier};
  return {*identifier, unreadable_identifier};
}

// Derives the keys of one member and amount. The hash is cryptographic, so no member can use another's.
class KeyDerivation {
 public:
  explicit KeyDerivation(const TransferFields& fields)
      : member_(fields.member),
        amount_key_(
            compute_plain_fingerprint(fields.debtor_account, fields.amount_minor, fields.currency).value) {}

  PermanentKey compute_key(KeyKind kind, ShortDigest first, ShortDigest second = 0,
                           ShortDigest third = 0) const {
    FixedBuffer<3 + 4 * sizeof(ShortDigest)> prefix;
    BasicByteWriter(prefix).write_fields('P', '1', static_cast<uint8_t>(kind), amount_key_, first, second,
                                         third);
    const Digest digest = compute_sha256({prefix.get_view(), to_byte_view(member_)});
    return ByteReader(digest).read_value<PermanentKey>();
  }
  uint64_t compute_use_key(KeyKind kind, ShortDigest first, ShortDigest second = 0,
                           ShortDigest third = 0) const {
    return compute_key(kind, first, second, third).high;
  }

 private:
  std::string_view member_;
  ShortDigest amount_key_;
};

ShortDigest find_fingerprint_value(const PaymentIdentity& identity, FingerprintKind kind) {
  const auto* fingerprint = std::ranges::find(identity.fingerprints, kind, &Fingerprint::kind);
  return fingerprint != identity.fingerprints.end() ? fingerprint->value : 0;
}

RecentPaymentKeys compute_searched_keys(const KeyDerivation& derivation, const PaymentIdentity& identity,
                                        ShortDigest transaction_id_key, const ElementScanner& scanner) {
  RecentPaymentKeys keys;
  for (const ShortDigest message_key : {identity.message_key, unknown_message_key}) {
    if (identity.message_key != 0)
      keys.related_keys.push_back(derivation.compute_use_key(KeyKind::plain_message, message_key));
  }
  if (!identity.is_flagged) return keys;
  keys.recorded_keys.push_back(derivation.compute_use_key(KeyKind::flagged_amount, 0));
  // A plain payment with the same TxId uses the key of that fingerprint. Any other original of a flagged
  // payment has its EndToEndId.
  const std::optional<ShortDigest> end_to_end_id = scan_identifier_key(scanner, "EndToEndId");
  for (const ShortDigest end_to_end_key : list_matching_identifiers(end_to_end_id)) {
    keys.related_keys.push_back(
        derivation.compute_use_key(KeyKind::plain_without_transaction_id, end_to_end_key));
    if (transaction_id_key == 0)
      keys.related_keys.push_back(
          derivation.compute_use_key(KeyKind::plain_with_transaction_id, end_to_end_key));
  }
  KeyKind kind = KeyKind::flagged_with_transaction_id;
  if (transaction_id_key != 0) {
    keys.recorded_keys.push_back(
        derivation.compute_use_key(KeyKind::flagged_transaction_id, transaction_id_key));
    const std::optional<ShortDigest> instruction_id = scan_identifier_key(scanner, "InstrId");
    for (const ShortDigest message_key : {identity.message_key, any_identifier}) {
      for (const ShortDigest end_to_end_key : list_recorded_identifiers(end_to_end_id)) {
        for (const ShortDigest instruction_key : list_recorded_identifiers(instruction_id))
          keys.recorded_keys.push_back(derivation.compute_use_key(KeyKind::flagged_instruction, message_key,
                                                                  end_to_end_key, instruction_key));
      }
    }
  } else {
    kind = KeyKind::flagged_without_transaction_id;
  }
  for (const ShortDigest message_key : {identity.message_key, any_identifier}) {
    for (const ShortDigest end_to_end_key : list_recorded_identifiers(end_to_end_id))
      keys.recorded_keys.push_back(derivation.compute_use_key(kind, message_key, end_to_end_key));
  }
  return keys;
}

// The MsgId and the TxId of a payload.
struct IdentifierTexts {
  std::optional<std::string> message_id;
  std::optional<std::string> transaction_id;

  explicit IdentifierTexts(const ElementScanner& scanner)
      : message_id(scanner.scan_message_id()), transaction_id(scanner.scan_payment_id("TxId")) {}
};

bool is_ascii(const std::optional<std::string>& text) {
  return text && std::ranges::all_of(*text, absl::ascii_isascii);
}

// In an encoding that ElementScanner does not decode, every non-ASCII identifier is unreadable. This key of
// MsgId and TxId treats all of those as equal, so a payment shares it with its copy in any such encoding.
uint64_t compute_ascii_key(const KeyDerivation& derivation, const IdentifierTexts& texts,
                           ShortDigest message_key, ShortDigest transaction_id_key) {
  return derivation.compute_use_key(
      KeyKind::message_transaction, is_ascii(texts.message_id) ? message_key : unreadable_identifier,
      is_ascii(texts.transaction_id) ? transaction_id_key : unreadable_identifier);
}

PlainIdentifiers scan_plain_identifiers(const TransferFields& fields, const ElementScanner& scanner,
                                        const IdentifierTexts& texts, ShortDigest message_key) {
  const std::string_view message_id = texts.message_id ? *texts.message_id : std::string_view();
  if (message_key == unknown_message_key && !message_id.empty())
    message_key = hash_message_id(fields.debtor_account, message_id);
  PlainIdentifiers identifiers{
      .message_key = message_key,
      .transaction_id_key = texts.transaction_id ? hash_transaction_id(fields, *texts.transaction_id) : 0,
      .end_to_end_id = scan_identifier_key(scanner, "EndToEndId"),
      .instruction_id = scan_identifier_key(scanner, "InstrId"),
      .has_message_id = message_key != unknown_message_key && is_identifier(message_id)};
  // The encoding of the payload can hide the element. An unreadable TxId can equal that of any flagged
  // payment, whatever its EndToEndId is.
  if ((message_key == unknown_message_key && identifiers.end_to_end_id == 0) || !texts.transaction_id)
    identifiers.end_to_end_id.reset();
  return identifiers;
}

}  // namespace

FlaggedResendKeys compute_flagged_resend_keys(const TransferFields& fields,
                                              const PlainIdentifiers& identifiers) {
  const KeyDerivation derivation(fields);
  const ShortDigest message_key = identifiers.message_key;
  const bool has_transaction_id = identifiers.transaction_id_key != 0;
  const ShortDigest end_to_end_key = identifiers.end_to_end_id.value_or(any_identifier);
  const auto add_keys = [&](ShortDigest key, std::vector<uint64_t>& list) {
    for (const ShortDigest identifier : list_matching_identifiers(identifiers.end_to_end_id)) {
      list.push_back(derivation.compute_use_key(KeyKind::flagged_without_transaction_id, key, identifier));
      if (!has_transaction_id)
        list.push_back(derivation.compute_use_key(KeyKind::flagged_with_transaction_id, key, identifier));
    }
  };
  FlaggedResendKeys keys;
  // A recurring payment can repeat a placeholder and an EndToEndId, but is created after the flagged one.
  if (message_key != unknown_message_key)
    add_keys(message_key, identifiers.has_message_id ? keys.related_keys : keys.timed_keys);
  if (message_key == unknown_message_key || end_to_end_key != 0) add_keys(any_identifier, keys.timed_keys);
  if (!has_transaction_id) return keys;
  keys.timed_keys.push_back(
      derivation.compute_use_key(KeyKind::flagged_transaction_id, identifiers.transaction_id_key));
  // A resend can have another TxId. Equal salaries of one message differ in their InstrIds or EndToEndIds.
  if ((!identifiers.has_message_id && message_key != unknown_message_key) || end_to_end_key == 0) return keys;
  std::vector<uint64_t>& list = identifiers.has_message_id ? keys.related_keys : keys.timed_keys;
  for (const ShortDigest end_to_end_id : list_matching_identifiers(identifiers.end_to_end_id)) {
    for (const ShortDigest instruction_id : list_matching_identifiers(identifiers.instruction_id))
      list.push_back(derivation.compute_use_key(KeyKind::flagged_instruction, message_key, end_to_end_id,
                                                instruction_id));
  }
  return keys;
}

ResendKeys compute_identity_resend_keys(const BatchItem& item) {
  const PaymentIdentity& identity = item.condition.identity.value();
  const ShortDigest transaction_id_key = find_fingerprint_value(identity, FingerprintKind::transaction_id);
  const KeyDerivation derivation(item.fields);
  const ElementScanner scanner(to_string_view(item.payload));
  ResendKeys keys{.has_transaction_id = transaction_id_key != 0};
  if (keys.has_transaction_id) {
    const ShortDigest date_key = scan_settlement_date_key(scanner);
    keys.dated_key = derivation.compute_key(KeyKind::dated_identity, transaction_id_key, date_key,
                                            find_fingerprint_value(identity, FingerprintKind::values));
    keys.plain_key = derivation.compute_key(KeyKind::dated_plain, transaction_id_key, date_key);
    keys.has_settlement_date = date_key != 0;
    if (identity.message_key != 0)
      keys.message_transaction_key =
          derivation.compute_use_key(KeyKind::message_transaction, identity.message_key, transaction_id_key);
  }
  RecentPaymentKeys recent_keys;
  if (item.condition.searched_id && !item.condition.duplicate_of)
    recent_keys = compute_searched_keys(derivation, identity, transaction_id_key, scanner);
  if (keys.message_transaction_key != 0) {
    const IdentifierTexts texts(scanner);
    if (!is_ascii(texts.message_id) || !is_ascii(texts.transaction_id))
      recent_keys.recorded_keys.push_back(
          compute_ascii_key(derivation, texts, identity.message_key, transaction_id_key));
  }
  if (!recent_keys.recorded_keys.empty() || !recent_keys.related_keys.empty())
    keys.recent_keys = std::make_shared<RecentPaymentKeys>(std::move(recent_keys));
  return keys;
}

ResendKeys compute_plain_resend_keys(const BatchItem& item, ShortDigest message_key) {
  const KeyDerivation derivation(item.fields);
  const auto recent_keys = std::make_shared<RecentPaymentKeys>();
  const ElementScanner scanner(to_string_view(item.payload));
  const IdentifierTexts texts(scanner);
  const PlainIdentifiers& identifiers = recent_keys->identifiers =
      scan_plain_identifiers(item.fields, scanner, texts, message_key);
  message_key = identifiers.message_key;
  const ShortDigest transaction_id_key = identifiers.transaction_id_key;
  ResendKeys keys{.recent_keys = recent_keys, .has_transaction_id = transaction_id_key != 0};
  recent_keys->recorded_keys = {derivation.compute_use_key(KeyKind::plain_message, message_key)};
  const KeyKind kind =
      keys.has_transaction_id ? KeyKind::plain_with_transaction_id : KeyKind::plain_without_transaction_id;
  for (const ShortDigest end_to_end_key : list_recorded_identifiers(identifiers.end_to_end_id))
    recent_keys->recorded_keys.push_back(derivation.compute_use_key(kind, end_to_end_key));
  recent_keys->flagged_amount_key = derivation.compute_use_key(KeyKind::flagged_amount, 0);
  if (identifiers.has_message_id && keys.has_transaction_id) {
    recent_keys->related_keys.push_back(
        derivation.compute_use_key(KeyKind::message_transaction, message_key, transaction_id_key));
  } else if ((identifiers.has_message_id || !texts.message_id) &&
             (keys.has_transaction_id || !texts.transaction_id)) {
    recent_keys->related_keys.push_back(
        compute_ascii_key(derivation, texts, message_key, transaction_id_key));
  }
  if (!keys.has_transaction_id) return keys;
  const ShortDigest date_key = scan_settlement_date_key(scanner);
  keys.has_settlement_date = date_key != 0;
  keys.plain_key = derivation.compute_key(KeyKind::dated_plain, transaction_id_key, date_key);
  keys.flagged_key = keys.compute_flagged_key(item.fields.created_at);
  recent_keys->transaction_id_key =
      compute_flag_key(item.fields.member, {FingerprintKind::transaction_id, transaction_id_key}).high;
  return keys;
}

}  // namespace lemark
