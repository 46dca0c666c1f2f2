#include "tools/governance/configuration_report.h"

#include <map>
#include <set>

#include "presentation/formats.h"
#include "receipt/leaf.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

Json describe_member(const Configuration& configuration, const MemberRecord& member) {
  Json caps = Json::object();
  for (const DebitCap& cap : member.debit_caps) {
    caps[cap.currency] = format_amount(cap.amount_minor, get_minor_digits(configuration, cap.currency));
  }
  return {{"bic", member.bic},
          {"public_key", to_base64(member.public_key)},
          {"is_suspended", member.is_suspended},
          {"debit_caps", caps}};
}

Json describe_parties(const std::vector<PartyRecord>& parties) {
  Json report = Json::object();
  for (const PartyRecord& party : parties) report[party.name] = {{"public_key", to_base64(party.public_key)}};
  return report;
}

// How many failures of each kind the voters withstand, whichever replicas or sites they hit.
Json describe_fault_tolerance(const Configuration& configuration) {
  std::map<std::string, int> voter_counts_by_site;
  for (const ReplicaRecord& replica : configuration.replicas) {
    if (replica.is_voter) ++voter_counts_by_site[replica.site];
  }
  std::multiset<int, std::greater<>> site_sizes;
  for (const auto& [site, count] : voter_counts_by_site) site_sizes.insert(count);
  const int voter_count = std::popcount(configuration.get_voters());
  const int quorum_size = voter_count / 2 + 1;
  int lost_site_count = 0;
  int remaining_count = voter_count;
  for (const int size : site_sizes) {
    remaining_count -= size;
    if (remaining_count >= quorum_size) ++lost_site_count;
  }
  // A fork needs the key of every replica in which two quorums overlap.
  return {{"crashed_replicas", voter_count - quorum_size},
          {"lost_sites", lost_site_count},
          {"misused_keys_without_a_fork", 2 * quorum_size - voter_count - 1}};
}

}  // namespace

Json describe_configuration(const Configuration& configuration) {
  Json report = {{"origin", configuration.origin},
                 {"number", configuration.number},
                 {"digest", to_hex(compute_configuration_digest(configuration))},
                 {"rules_version", configuration.rules_version},
                 {"duplicate_window_seconds", configuration.duplicate_window_seconds},
                 {"governor_threshold", configuration.governor_threshold}};
  for (const CurrencyRecord& currency : configuration.currencies) {
    report["currencies"][currency.code] = {{"minor_digits", currency.minor_digits}};
  }
  for (const ReplicaRecord& replica : configuration.replicas) {
    report["replicas"][format_replica_name(replica.id)] = {{"site", replica.site},
                                                           {"is_voter", replica.is_voter},
                                                           {"peer_address", replica.peer_address},
                                                           {"client_address", replica.client_address},
                                                           {"verifier_key", format_verifier_key(replica)}};
  }
  report["governors"] = describe_parties(configuration.governors);
  report["auditors"] = describe_parties(configuration.auditors);
  report["operators"] = describe_parties(configuration.operators);
  report["validators"] = describe_parties(configuration.validators);
  report["members"] = Json::object();
  for (const MemberRecord& member : configuration.members)
    report["members"][member.name] = describe_member(configuration, member);
  return report;
}

void print_configuration(const Configuration& configuration, bool use_json) {
  Json report = describe_configuration(configuration);
  report["withstands"] = describe_fault_tolerance(configuration);
  if (use_json) return print_json(report);
  for (const auto& field : report.items()) {
    if (!field.value().is_object()) {
      fmt::print("{}: {}\n", field.key(), field.value().dump());
      continue;
    }
    for (const auto& record : field.value().items())
      fmt::print("{}/{}: {}\n", field.key(), record.key(), record.value().dump());
  }
}

std::vector<std::string> describe_changes(const Configuration& base, const Proposal& proposal) {
  std::vector<std::string> lines;
  if (const Checkpoint* resume = proposal.find_resume_checkpoint()) {
    lines.push_back(fmt::format("{} after checkpoint {} with root {}",
                                proposal.starts_drill()
                                    ? "RECOVERY DRILL, without effect on production: start a copy"
                                    : "DISASTER RECOVERY: discard every entry",
                                format_transaction_id(resume->id), to_base64(resume->root)));
    const Recovery recovery = make_recovery(proposal);
    if (recovery.certified_index + 1 < resume->id.index) {
      lines.push_back(
          fmt::format("revoke every feed cursor above index {}, the last with a surviving certificate",
                      recovery.certified_index));
      lines.push_back(fmt::format(
          "commit entries {} to {}, whose transaction IDs the lost replicas may have answered `invalid`",
          recovery.certified_index + 1, resume->id.index - 1));
    }
    lines.push_back(fmt::format("start an epoch with the first term {}", recovery.get_base_term()));
    for (const LostRange& range : recovery.lost_ranges) {
      lines.push_back(
          fmt::format("ACCEPT THE LOSS of entries {} to {}; unless an archive has them, a payment among them "
                      "can be paid again",
                      range.first_index, range.last_index));
    }
  }
  if (const auto* reset = std::get_if<TimeReset>(&proposal.recovery))
    lines.push_back(fmt::format("RESET LEDGER TIME to {}; transfers created from then on settle",
                                format_timestamp(reset->time)));
  const Json before = describe_configuration(base);
  for (const Json& change : Json::diff(before, describe_configuration(proposal.configuration))) {
    const std::string path = change["path"];
    if (path == "/number" || path == "/digest") continue;
    if (change["op"] == "remove") {
      lines.push_back(fmt::format("remove {}", path.substr(1)));
    } else if (change["op"] == "add") {
      lines.push_back(fmt::format("add {}: {}", path.substr(1), change["value"].dump()));
    } else {
      lines.push_back(fmt::format("change {}: {} -> {}", path.substr(1),
                                  before.at(Json::json_pointer(path)).dump(), change["value"].dump()));
    }
  }
  return lines;
}

}  // namespace lemark
