#include "receipt/configuration.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <deque>

#include "common/codec.h"
#include "common/text.h"
#include "receipt/batch.h"

namespace lemark {
namespace {

constexpr size_t max_party_name_bytes = 32;
constexpr size_t max_token_bytes = 200;
constexpr size_t max_record_count = 4096;
constexpr unsigned max_minor_digits = 8;
constexpr uint64_t max_duplicate_window_seconds = uint64_t{3660} * 24 * 3600;
constexpr std::array<uint8_t, 1> ed25519_algorithm = {1};

template <typename Record, typename Key, typename Field>
const Record* find_record(const std::vector<Record>& records, const Key& key, Field field) {
  const auto record = std::ranges::find(records, key, field);
  return record == records.end() ? nullptr : &*record;
}

template <typename... Arguments>
void require_condition(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw_error(ErrorCode::invalid_argument, format, std::forward<Arguments>(arguments)...);
}

// Signed notes allow neither spaces nor plus signs in names.
void validate_token(std::string_view field_name, std::string_view text) {
  require_condition(!text.empty() && text.size() <= max_token_bytes && is_printable_ascii(text) &&
                        text.find_first_of(" +") == std::string_view::npos,
                    "{} {} must have 1 to {} printable ASCII characters, without spaces or '+'", field_name,
                    quote_text(text), max_token_bytes);
}

void validate_address(std::string_view field_name, std::string_view address) {
  validate_token(field_name, address);
  const size_t colon_offset = address.rfind(':');
  require_condition(colon_offset != std::string_view::npos && colon_offset > 0, "{} {} is not host:port",
                    field_name, quote_text(address));
  const uint64_t port = parse_decimal(fmt::format("{} port", field_name), address.substr(colon_offset + 1));
  require_condition(port >= 1 && port <= UINT16_MAX, "{} port {} is outside 1 to 65535", field_name, port);
}

// A key identifies one party in TLS, and a shared key would count twice toward a quorum. The arguments must
// outlive the checker.
class UniquenessChecker {
 public:
  void add_value(std::string_view field_name, std::string_view value) {
    require_condition(values_.emplace(field_name, value).second, "{} {} appears more than once", field_name,
                      value);
  }
  void add_party(std::string_view name, const PublicKey& public_key) {
    add_value("name", name);
    if (!values_.emplace("public_key", to_string_view(public_key)).second)
      throw_error(ErrorCode::invalid_argument, "public_key {} appears more than once", to_base64(public_key));
  }
  void add_replica(const ReplicaRecord& replica) {
    add_party(replica_names_.emplace_back(format_replica_name(replica.id)), replica.public_key);
  }

 private:
  absl::flat_hash_set<std::pair<std::string_view, std::string_view>> values_;
  std::deque<std::string> replica_names_;
};

void validate_replica(const ReplicaRecord& replica, UniquenessChecker& checker) {
  validate_replica_record(replica);
  checker.add_replica(replica);
  checker.add_value("key name", replica.key_name);
  checker.add_value("address", replica.peer_address);
  checker.add_value("address", replica.client_address);
}

void validate_member(const Configuration& configuration, const MemberRecord& member,
                     UniquenessChecker& checker) {
  validate_party_name("member name", member.name);
  checker.add_party(member.name, member.public_key);
  if (!member.bic.empty()) {
    validate_bic(member.name, member.bic);
    checker.add_value("bic", member.bic);
  }
  absl::flat_hash_set<std::string_view> currencies;
  for (const DebitCap& cap : member.debit_caps) {
    if (configuration.find_currency(cap.currency) == nullptr) {
      throw_error(ErrorCode::invalid_argument, "{} debit_caps currency {} is not in currencies", member.name,
                  quote_text(cap.currency));
    }
    require_condition(cap.amount_minor <= max_amount_minor, "{} debit_caps amount_minor {} exceeds {}",
                      member.name, cap.amount_minor, max_amount_minor);
    require_condition(currencies.insert(cap.currency).second,
                      "{} debit_caps currency {} appears more than once", member.name, cap.currency);
  }
}

}  // namespace

const ReplicaRecord* Configuration::find_replica(ReplicaId id) const {
  return find_record(replicas, id, &ReplicaRecord::id);
}

const MemberRecord* Configuration::find_member(std::string_view name) const {
  // Each batch needs its member, and a scan of thousands costs as much as its signature check. Callers edit
  // `members` freely, so there is no index to maintain: a thread remembers where it last found each name.
  thread_local std::array<uint16_t, 4 * max_record_count> index_hints{};
  uint16_t& hint = index_hints[std::hash<std::string_view>()(name) % index_hints.size()];
  if (hint < members.size() && members[hint].name == name) return &members[hint];
  const MemberRecord* member = find_record(members, name, &MemberRecord::name);
  if (member != nullptr) hint = static_cast<uint16_t>(member - members.data());
  return member;
}

const CurrencyRecord* Configuration::find_currency(std::string_view code) const {
  return find_record(currencies, code, &CurrencyRecord::code);
}

bool Configuration::operator==(const Configuration& other) const {
  return tie_fields(*this) == tie_fields(other);
}

ReplicaSet Configuration::get_voters() const {
  ReplicaSet voters = 0;
  for (const ReplicaRecord& replica : replicas) {
    if (replica.is_voter) voters |= to_replica_set(replica.id);
  }
  return voters;
}

ReplicaSet Configuration::get_replica_set() const {
  ReplicaSet replica_set = 0;
  for (const ReplicaRecord& replica : replicas) replica_set |= to_replica_set(replica.id);
  return replica_set;
}

void validate_party_name(std::string_view field_name, std::string_view name) {
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > max_party_name_bytes || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_name_character)) {
    throw_error(ErrorCode::invalid_argument,
                "{} {} must have 1 to {} letters, digits, '.', '_' or '-', starting with a letter or digit",
                field_name, quote_text(name), max_party_name_bytes);
  }
}

void validate_bic(std::string_view member_name, std::string_view bic) {
  if ((bic.size() != 8 && bic.size() != 11) || !std::ranges::all_of(bic, absl::ascii_isalnum))
    throw_error(ErrorCode::invalid_argument, "{} bic {} must have 8 or 11 letters or digits", member_name,
                quote_text(bic));
}

void validate_currency_code(std::string_view code) {
  if (code.size() != 3 || !std::ranges::all_of(code, absl::ascii_isupper)) {
    throw_error(ErrorCode::invalid_argument, "currency {} must be three upper-case letters",
                quote_text(code));
  }
}

void validate_replica_record(const ReplicaRecord& replica) {
  const std::string name = format_replica_name(replica.id);
  require_condition(replica.id < max_replica_count, "replica id {} exceeds r{}", name, max_replica_count - 1);
  validate_party_name(name + " site", replica.site);
  validate_token(name + " key name", replica.key_name);
  validate_address(name + " peer_address", replica.peer_address);
  validate_address(name + " client_address", replica.client_address);
}

void validate_configuration(const Configuration& configuration) {
  validate_token("origin", configuration.origin);
  require_condition(configuration.rules_version >= 1, "rules_version must be at least 1");
  require_condition(configuration.duplicate_window_seconds >= 1 &&
                        configuration.duplicate_window_seconds <= max_duplicate_window_seconds,
                    "duplicate_window_seconds {} is outside 1 to {}", configuration.duplicate_window_seconds,
                    max_duplicate_window_seconds);
  const size_t record_count = configuration.currencies.size() + configuration.members.size() +
                              configuration.governors.size() + configuration.auditors.size() +
                              configuration.operators.size() + configuration.validators.size();
  require_condition(record_count <= max_record_count, "{} currencies and parties exceed the limit of {}",
                    record_count, max_record_count);

  UniquenessChecker checker;
  require_condition(!configuration.currencies.empty(), "currencies is empty");
  for (const CurrencyRecord& currency : configuration.currencies) {
    validate_currency_code(currency.code);
    checker.add_value("currency", currency.code);
    require_condition(currency.minor_digits <= max_minor_digits, "{} minor_digits {} exceeds {}",
                      currency.code, currency.minor_digits, max_minor_digits);
  }
  for (const ReplicaRecord& replica : configuration.replicas) validate_replica(replica, checker);
  require_condition(configuration.get_voters() != 0, "replicas has no voter");
  for (const MemberRecord& member : configuration.members) validate_member(configuration, member, checker);
  for (const auto* parties : {&configuration.governors, &configuration.auditors, &configuration.operators,
                              &configuration.validators}) {
    for (const PartyRecord& party : *parties) {
      validate_party_name("name", party.name);
      checker.add_party(party.name, party.public_key);
    }
  }
  require_condition(configuration.governor_threshold >= 1 &&
                        configuration.governor_threshold <= configuration.governors.size(),
                    "governor_threshold {} is outside 1 to the number of governors, {}",
                    configuration.governor_threshold, configuration.governors.size());
}

Digest compute_configuration_digest(const Configuration& configuration) {
  return compute_sha256({encode_fields(std::string_view("lemark/configuration/v1"), configuration)});
}

KeyId compute_key_id(const ReplicaRecord& replica) {
  const Digest digest = compute_sha256(
      {to_byte_view(replica.key_name), to_byte_view("\n"), ed25519_algorithm, replica.public_key});
  return {digest[0], digest[1], digest[2], digest[3]};
}

std::string format_verifier_key(const ReplicaRecord& replica) {
  return fmt::format("{}+{}+{}", replica.key_name, to_hex(compute_key_id(replica)),
                     to_base64(encode_fields(ed25519_algorithm, replica.public_key)));
}

void parse_verifier_key(std::string_view text, ReplicaRecord& replica) {
  const size_t name_end = text.find('+');
  const size_t key_id_end = text.find('+', name_end + 1);
  require_condition(key_id_end != std::string_view::npos, "{} is not name+key_id+key", quote_text(text));
  const Bytes key = parse_base64(text.substr(key_id_end + 1));
  require_condition(!key.empty() && key.front() == ed25519_algorithm.front(), "key algorithm is not Ed25519");
  replica.key_name = text.substr(0, name_end);
  replica.public_key = to_byte_array<PublicKey>("public key", ByteView(key).subspan(1));
  require_condition(format_verifier_key(replica) == text,
                    "key ID does not match the name and key; expected {}", to_hex(compute_key_id(replica)));
}

std::string format_key_name(std::string_view origin, ReplicaId id) {
  return fmt::format("{}/{}", origin, format_replica_name(id));
}

std::string format_replica_name(ReplicaId id) { return fmt::format("r{}", id); }

ReplicaId parse_replica_name(std::string_view name) {
  for (ReplicaId id = 0; id < max_replica_count; ++id) {
    if (name == format_replica_name(id)) return id;
  }
  throw_error(ErrorCode::invalid_argument, "replica name {} is not r0 to r{}", quote_text(name),
              max_replica_count - 1);
}

}  // namespace lemark
