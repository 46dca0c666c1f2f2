#include "receipt/proposal.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "common/codec.h"
#include "common/text.h"
#include "receipt/leaf.h"

namespace lemark {
namespace {

Bytes encode_proposal_message(const Proposal& proposal) {
  return encode_fields(std::string_view("lemark/governance/v1"), proposal);
}

void validate_replica_changes(const Configuration& base, const Configuration& next) {
  for (const ReplicaRecord& replica : next.replicas) {
    const ReplicaRecord* previous = base.find_replica(replica.id);
    if (previous == nullptr && replica.is_voter) {
      throw_error(ErrorCode::invalid_argument, "r{} must join as a learner before it votes", replica.id);
    }
    if (previous != nullptr &&
        (previous->public_key != replica.public_key || previous->key_name != replica.key_name)) {
      throw_error(ErrorCode::invalid_argument,
                  "the key of r{} cannot change; replace it by a replica with a new ID", replica.id);
    }
  }
  for (const ReplicaRecord& replica : base.replicas) {
    if (replica.is_voter && next.find_replica(replica.id) == nullptr) {
      throw_error(ErrorCode::invalid_argument, "r{} must become a learner before it is removed", replica.id);
    }
  }
}

void validate_epoch_start(const EpochStart& epoch) {
  const EntryId resume_id = epoch.resume_checkpoint.id;
  if (epoch.first_term <= resume_id.term || epoch.certified_index >= resume_id.index) {
    throw_error(ErrorCode::invalid_argument,
                "first_term {} must be above, and certified_index {} below, the resume_checkpoint {}",
                epoch.first_term, epoch.certified_index, format_transaction_id(resume_id));
  }
  LogIndex previous_index = 0;
  for (const auto& [first_index, last_index, missing_index, anchor] : epoch.lost_ranges) {
    if (first_index <= previous_index || last_index < first_index || last_index >= resume_id.index) {
      throw_error(ErrorCode::invalid_argument, "the lost range {} to {} is not between indexes {} and {}",
                  first_index, last_index, previous_index, resume_id.index);
    }
    previous_index = last_index;
  }
}

void validate_recovery(const Configuration& base, const Proposal& proposal) {
  for (const ReplicaRecord& replica : proposal.configuration.replicas) {
    if (base.find_replica(replica.id) != nullptr) {
      throw_error(ErrorCode::invalid_argument, "a recovery must replace every replica, but keeps r{}",
                  replica.id);
    }
  }
  if (proposal.find_resume_checkpoint()->configuration_number != base.number) {
    throw_error(ErrorCode::invalid_argument, "resume_checkpoint names configuration {}, expected {}",
                proposal.find_resume_checkpoint()->configuration_number, base.number);
  }
  if (const auto* epoch = std::get_if<EpochStart>(&proposal.recovery)) validate_epoch_start(*epoch);
}

// Balances and old receipts depend on these records, so they are never removed.
void validate_retained_records(const Configuration& base, const Configuration& next) {
  for (const CurrencyRecord& currency : base.currencies) {
    if (std::ranges::find(next.currencies, currency) == next.currencies.end()) {
      throw_error(ErrorCode::invalid_argument, "currency {} cannot be changed or removed", currency.code);
    }
  }
  absl::flat_hash_set<std::string_view> next_names(next.members.size());
  for (const MemberRecord& member : next.members) next_names.insert(member.name);
  for (const MemberRecord& member : base.members) {
    if (!next_names.contains(member.name)) {
      throw_error(ErrorCode::invalid_argument, "member {} cannot be removed; suspend it instead",
                  member.name);
    }
  }
}

void verify_party_signature(const PublicKey& public_key, ByteView message, const PartySignature& signature) {
  if (!is_signature_valid(public_key, message, signature.signature)) {
    throw_error(ErrorCode::bad_signature, "the signature of {} over the proposal does not verify",
                signature.name);
  }
}

}  // namespace

std::string format_drill_origin(std::string_view base_origin, Term first_term) {
  // The digest keeps the length within the limit of an origin.
  const std::string digest = to_hex(compute_sha256({to_byte_view(base_origin)}));
  return fmt::format("drill.invalid/{}/{}", digest.substr(0, 16), first_term);
}

Proposal start_proposal(const Configuration& base) {
  Proposal proposal{compute_configuration_digest(base), base, NoRecovery{}};
  ++proposal.configuration.number;
  return proposal;
}

Proposal make_freeze_proposal(const Configuration& base, std::string_view member_name) {
  Proposal proposal = start_proposal(base);
  const auto member = std::ranges::find(proposal.configuration.members, member_name, &MemberRecord::name);
  if (member == proposal.configuration.members.end()) {
    throw_error(ErrorCode::not_found, "{} is not a member", quote_text(member_name));
  }
  member->is_suspended = true;
  return proposal;
}

const MemberRecord* find_freezing_member(const Configuration& base, const SignedProposal& signed_proposal,
                                         bool is_suspended) {
  if (signed_proposal.signatures.size() != 1) return nullptr;
  const MemberRecord* member = base.find_member(signed_proposal.signatures.front().name);
  if (member == nullptr || member->is_suspended != is_suspended) return nullptr;
  const bool is_freeze =
      encode_fields(signed_proposal.proposal) == encode_fields(make_freeze_proposal(base, member->name));
  return is_freeze ? member : nullptr;
}

const MemberRecord* verify_suspended_freeze(const Configuration& base,
                                            const SignedProposal& signed_proposal) {
  const MemberRecord* member = find_freezing_member(base, signed_proposal, /*is_suspended=*/true);
  if (member != nullptr) {
    verify_party_signature(member->public_key, encode_proposal_message(signed_proposal.proposal),
                           signed_proposal.signatures.front());
  }
  return member;
}

void add_signature(SignedProposal& signed_proposal, std::string_view name, const SigningKey& key) {
  std::erase_if(signed_proposal.signatures,
                [name](const PartySignature& signature) { return signature.name == name; });
  signed_proposal.signatures.push_back(
      {std::string(name), key.sign_message(encode_proposal_message(signed_proposal.proposal))});
}

void validate_proposal_base(const Configuration& base, const Proposal& proposal) {
  const Configuration& next = proposal.configuration;
  if (next.number != base.number + 1) {
    throw_error(ErrorCode::invalid_argument,
                "the proposal creates configuration {}, but the current configuration is {}", next.number,
                base.number);
  }
  const std::string expected_origin =
      proposal.starts_drill()
          ? format_drill_origin(base.origin, std::get<EpochStart>(proposal.recovery).first_term)
          : base.origin;
  if (next.origin != expected_origin || proposal.base_digest != compute_configuration_digest(base)) {
    throw_error(ErrorCode::invalid_argument, "the proposal is not based on configuration {} of {}",
                base.number, base.origin);
  }
}

void validate_transition(const Configuration& base, const Proposal& proposal) {
  const Configuration& next = proposal.configuration;
  validate_proposal_base(base, proposal);
  validate_configuration(next);
  if (next.rules_version < base.rules_version) {
    throw_error(ErrorCode::invalid_argument, "rules_version cannot fall from {} to {}", base.rules_version,
                next.rules_version);
  }
  validate_retained_records(base, next);
  if (proposal.find_resume_checkpoint() != nullptr) {
    validate_recovery(base, proposal);
  } else {
    validate_replica_changes(base, next);
  }
}

void verify_proposal_signatures(const Configuration& base, const SignedProposal& signed_proposal) {
  const Bytes message = encode_proposal_message(signed_proposal.proposal);
  if (const MemberRecord* member = find_freezing_member(base, signed_proposal)) {
    verify_party_signature(member->public_key, message, signed_proposal.signatures.front());
    return;
  }
  std::set<std::string_view> signers;
  for (const PartySignature& signature : signed_proposal.signatures) {
    const auto governor = std::ranges::find(base.governors, signature.name, &PartyRecord::name);
    if (governor == base.governors.end()) {
      throw_error(ErrorCode::permission_denied, "signer {} is not a governor of configuration {}",
                  quote_text(signature.name), base.number);
    }
    if (!signers.insert(signature.name).second) {
      throw_error(ErrorCode::bad_signature, "signer {} is repeated", signature.name);
    }
    verify_party_signature(governor->public_key, message, signature);
  }
  if (signers.size() < base.governor_threshold) {
    throw_error(ErrorCode::permission_denied, "the proposal has {} of the {} required governor signatures",
                signers.size(), base.governor_threshold);
  }
}

}  // namespace lemark
