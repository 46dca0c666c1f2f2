#include "governance/configuration_editor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <map>

#include "presentation/formats.h"
#include "receipt/record_toml.h"
#include "receipt/weak_keys.h"

namespace lemark {
namespace {

constexpr std::array party_lists = {&Configuration::governors, &Configuration::auditors,
                                    &Configuration::operators, &Configuration::validators};

template <typename Record>
void append_all(std::vector<Record>& records, const std::vector<Record>& additions) {
  records.insert(records.end(), additions.begin(), additions.end());
}

template <typename Record>
Record& get_named_record(std::vector<Record>& records, std::string_view name) {
  const auto record = std::ranges::find(records, name, &Record::name);
  if (record == records.end()) {
    throw_error(ErrorCode::not_found, "the configuration has no {} in that role", quote_text(name));
  }
  return *record;
}

DebitCap& ensure_debit_cap(MemberRecord& member, std::string_view currency) {
  const auto cap = std::ranges::find(member.debit_caps, currency, &DebitCap::currency);
  return cap != member.debit_caps.end() ? *cap
                                        : member.debit_caps.emplace_back(DebitCap{std::string(currency), 0});
}

}  // namespace

Configuration assemble_genesis(Configuration draft, bool allow_site_majority) {
  std::ranges::sort(draft.currencies, {}, &CurrencyRecord::code);
  std::ranges::sort(draft.replicas, {}, &ReplicaRecord::id);
  std::ranges::sort(draft.members, {}, &MemberRecord::name);
  for (MemberRecord& member : draft.members) std::ranges::sort(member.debit_caps, {}, &DebitCap::currency);
  for (const auto parties : party_lists) std::ranges::sort(draft.*parties, {}, &PartyRecord::name);
  validate_configuration(draft);
  if (!allow_site_majority) reject_site_majority(draft);
  return draft;
}

void reject_site_majority(const Configuration& configuration) {
  const ReplicaSet voters = configuration.get_voters();
  std::map<std::string, ReplicaSet> site_replicas;
  for (const ReplicaRecord& replica : configuration.replicas)
    site_replicas[replica.site] |= to_replica_set(replica.id);
  for (const auto& [site, replicas] : site_replicas) {
    if (contains_majority(replicas, voters)) {
      throw_error(ErrorCode::invalid_argument,
                  "site {} has a majority, {} of {} voters: it could issue receipts alone, and its loss "
                  "would stop the ledger",
                  site, std::popcount(replicas & voters), std::popcount(voters));
    }
  }
}

Configuration load_public_files(const std::vector<std::filesystem::path>& paths) {
  Configuration records;
  for (const std::filesystem::path& path : paths) {
    TomlReader document = TomlReader::load_file(path);
    document.get_integer("version", 1, 1);
    if (document.has_key("currencies"))
      document.throw_key_error("currencies", "not allowed in a public key file");
    read_record_tables(document, records);
    document.reject_unknown_keys();
  }
  reject_weak_keys(records);
  for (MemberRecord& member : records.members) member.debit_caps.clear();
  return records;
}

void add_records(Configuration& configuration, const Configuration& additions) {
  append_all(configuration.currencies, additions.currencies);
  append_all(configuration.replicas, additions.replicas);
  append_all(configuration.members, additions.members);
  for (const auto parties : party_lists) append_all(configuration.*parties, additions.*parties);
  for (MemberRecord& member : configuration.members) {
    const bool is_new = additions.find_member(member.name) != nullptr;
    for (const CurrencyRecord& currency : is_new ? configuration.currencies : additions.currencies) {
      ensure_debit_cap(member, currency.code);
    }
  }
}

void rotate_keys(Configuration& configuration, const Configuration& rotations) {
  if (!rotations.replicas.empty()) {
    throw_error(ErrorCode::invalid_argument,
                "a replica's key is rotated by adding a replica with a new ID and removing the old one");
  }
  for (const MemberRecord& member : rotations.members) {
    MemberRecord& record = get_member_record(configuration, member.name);
    if (!member.bic.empty() && !absl::EqualsIgnoreCase(member.bic, record.bic)) {
      throw_error(ErrorCode::invalid_argument,
                  "the public file of {0} has the BIC {1}, but the configuration has {2}; add --bic {0}={1} "
                  "to change it",
                  member.name, member.bic, quote_text(record.bic));
    }
    record.public_key = member.public_key;
  }
  for (const auto parties : party_lists) {
    for (const PartyRecord& party : rotations.*parties)
      get_named_record(configuration.*parties, party.name) = party;
  }
}

void remove_party(Configuration& configuration, std::string_view name) {
  for (const auto parties : party_lists) {
    if (std::erase_if(configuration.*parties,
                      [name](const PartyRecord& party) { return party.name == name; }) > 0)
      return;
  }
  throw_error(ErrorCode::not_found, "{} is not a governor, auditor, operator or validator", quote_text(name));
}

void remove_replica(Configuration& configuration, ReplicaId id) {
  const ReplicaRecord replica = get_replica_record(configuration, id);
  std::erase(configuration.replicas, replica);
}

ReplicaRecord& get_replica_record(Configuration& configuration, ReplicaId id) {
  const auto replica = std::ranges::find(configuration.replicas, id, &ReplicaRecord::id);
  if (replica == configuration.replicas.end())
    throw_error(ErrorCode::not_found, "the configuration has no replica r{}", id);
  return *replica;
}

MemberRecord& get_member_record(Configuration& configuration, std::string_view name) {
  return get_named_record(configuration.members, name);
}

CurrencyRecord parse_currency_option(std::string_view text) {
  if (text.size() != 5 || text[3] != ':') {
    throw_error(ErrorCode::invalid_argument, "currency {} is not CODE:MINOR_DIGITS, such as EUR:2",
                quote_text(text));
  }
  return {std::string(text.substr(0, 3)),
          static_cast<uint8_t>(parse_decimal("minor digits", text.substr(4)))};
}

void set_bic(Configuration& configuration, std::string_view text) {
  const size_t equals_offset = text.find('=');
  if (equals_offset == std::string_view::npos)
    throw_error(ErrorCode::invalid_argument, "--bic {} is not MEMBER=BIC", quote_text(text));
  get_member_record(configuration, text.substr(0, equals_offset)).bic =
      absl::AsciiStrToUpper(std::string(text.substr(equals_offset + 1)));
}

void set_debit_cap(Configuration& configuration, std::string_view text) {
  const size_t equals_offset = text.find('=');
  if (equals_offset == std::string_view::npos) {
    throw_error(ErrorCode::invalid_argument, "debit cap {} is not [MEMBER:]CODE=AMOUNT", quote_text(text));
  }
  const std::string_view account = text.substr(0, equals_offset);
  const size_t colon_offset = account.find(':');
  const bool has_member = colon_offset != std::string_view::npos;
  const std::string_view currency = has_member ? account.substr(colon_offset + 1) : account;
  const uint64_t amount_minor =
      parse_amount_option(text.substr(equals_offset + 1), get_minor_digits(configuration, currency));
  const auto members = has_member
                           ? std::span(&get_member_record(configuration, account.substr(0, colon_offset)), 1)
                           : std::span(configuration.members);
  for (MemberRecord& member : members) ensure_debit_cap(member, currency).amount_minor = amount_minor;
}

std::vector<Proposal> plan_proposals(const Configuration& base, const Configuration& target) {
  std::vector<Proposal> proposals;
  Configuration current = base;
  const auto add_step = [&](Configuration next) {
    Proposal& proposal = proposals.emplace_back(start_proposal(current));
    next.number = proposal.configuration.number;
    proposal.configuration = current = std::move(next);
  };
  if ((target.get_voters() & ~base.get_replica_set()) != 0) {
    Configuration next = current;
    for (const ReplicaRecord& replica : target.replicas) {
      if (base.find_replica(replica.id) == nullptr) next.replicas.emplace_back(replica).is_voter = false;
    }
    add_step(std::move(next));
  }
  if ((base.get_voters() & ~target.get_replica_set()) != 0) {
    Configuration next = current;
    for (ReplicaRecord& replica : next.replicas)
      replica.is_voter = contains_replica(target.get_voters(), replica.id);
    add_step(std::move(next));
  }
  add_step(target);
  return proposals;
}

}  // namespace lemark
