#pragma once

// Edits of a configuration, shared by `genesis assemble`, `governance propose` and `cluster`.
// Each throws Error(invalid_argument) or Error(not_found).

#include <filesystem>
#include <string>
#include <vector>

#include "receipt/proposal.h"

namespace lemark {

// Sorts the records of `draft`, so that the digest does not depend on the order of the inputs, and validates
// the result. Refuses a layout in which one site has a majority of the voters, unless allow_site_majority.
Configuration assemble_genesis(Configuration draft, bool allow_site_majority = false);
void reject_site_majority(const Configuration& configuration);

// Reads the records of files that `lemark keygen` wrote. Members get no debit caps from their own file.
Configuration load_public_files(const std::vector<std::filesystem::path>& paths);
// Adds the records of `additions`, and gives each member an account with cap 0 in every currency that it
// lacks.
void add_records(Configuration& configuration, const Configuration& additions);
// Gives each member or party of `rotations` its key from there.
void rotate_keys(Configuration& configuration, const Configuration& rotations);
// Removes a governor, auditor, operator or validator.
void remove_party(Configuration& configuration, std::string_view name);
void remove_replica(Configuration& configuration, ReplicaId id);
ReplicaRecord& get_replica_record(Configuration& configuration, ReplicaId id);
MemberRecord& get_member_record(Configuration& configuration, std::string_view name);

// `text` is "CODE:MINOR_DIGITS", such as "EUR:2".
CurrencyRecord parse_currency_option(std::string_view text);
// `text` is "MEMBER=BIC", or "MEMBER=" to remove the BIC.
void set_bic(Configuration& configuration, std::string_view text);
// `text` is "MEMBER:CODE=AMOUNT", or "CODE=AMOUNT" for every member.
void set_debit_cap(Configuration& configuration, std::string_view text);

// The one to three proposals that lead from `base` to `target`: new replicas join as learners, then the
// voters change, then old replicas leave. Every other change is in the last, so the governors of `base`
// sign them all.
std::vector<Proposal> plan_proposals(const Configuration& base, const Configuration& target);

}  // namespace lemark
