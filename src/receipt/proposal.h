#pragma once

// Governance proposals. Each replaces configuration n by a complete configuration n + 1.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "receipt/checkpoint.h"

namespace lemark {

struct NoRecovery {
  static auto tie_fields(auto& /*self*/) { return std::tie(); }
};

// A disaster recovery by release 1.1.0 or 1.2.0 that keeps entries above the last surviving certificate.
struct UncertifiedRecovery {
  Checkpoint resume_checkpoint;
  LogIndex certified_index = 0;

  static auto tie_fields(auto& self) { return std::tie(self.resume_checkpoint, self.certified_index); }
};

// Moves ledger time back to the confirmed time, so that transfers which were created from `time` on can
// execute. See LedgerTime::apply_reset.
struct TimeReset {
  Timestamp time = 0;

  static auto tie_fields(auto& self) { return std::tie(self.time); }
};

// Entries before the resume checkpoint that no source of a recovery could prove. Both ends are inclusive.
struct LostRange {
  LogIndex first_index = 0;
  LogIndex last_index = 0;
  LogIndex missing_index = 0;  // The last that no source had. The salvaged log has the later ones, unproved.
  Bytes anchor;  // Empty, or the SegmentAnchor of the entries before first_index. Only replicas decode it.

  bool operator==(const LostRange&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.first_index, self.last_index, self.missing_index, self.anchor);
  }
};

// A disaster recovery. It starts an epoch, which is the ledger until the next recovery.
struct EpochStart {
  Checkpoint resume_checkpoint;
  // The last index with a surviving certificate. The lost replicas may have committed other entries above it.
  LogIndex certified_index = 0;
  Term first_term;                     // The new replicas hold their first election above it.
  std::vector<LostRange> lost_ranges;  // Disjoint, in index order.
  bool is_drill = false;               // The configuration then has the origin of format_drill_origin.

  static auto tie_fields(auto& self) {
    return std::tie(self.resume_checkpoint, self.certified_index, self.first_term, self.lost_ranges,
                    self.is_drill);
  }
};

// Every signature of a member or a replica covers the origin, so none from a drill is valid in production.
std::string format_drill_origin(std::string_view base_origin, Term first_term);

struct Proposal {
  Digest base_digest{};  // The digest of configuration n, so that a proposal cannot be replayed.
  Configuration configuration;
  // A Checkpoint is the resume checkpoint of a recovery before release 1.3.0 whose entries are all certified.
  std::variant<NoRecovery, Checkpoint, UncertifiedRecovery, TimeReset, EpochStart> recovery;

  // Returns the last checkpoint that a disaster recovery keeps, or nullptr for any other proposal.
  const Checkpoint* find_resume_checkpoint() const {
    if (const auto* epoch = std::get_if<EpochStart>(&recovery)) return &epoch->resume_checkpoint;
    const auto* uncertified = std::get_if<UncertifiedRecovery>(&recovery);
    return uncertified != nullptr ? &uncertified->resume_checkpoint : std::get_if<Checkpoint>(&recovery);
  }
  bool starts_drill() const {
    return std::holds_alternative<EpochStart>(recovery) && std::get<EpochStart>(recovery).is_drill;
  }
  static auto tie_fields(auto& self) { return std::tie(self.base_digest, self.configuration, self.recovery); }
};

struct PartySignature {
  std::string name;
  Signature signature{};

  static auto tie_fields(auto& self) { return std::tie(self.name, self.signature); }
};

// Its encoding is the body of a governance entry.
struct SignedProposal {
  Proposal proposal;
  std::vector<PartySignature> signatures;

  static auto tie_fields(auto& self) { return std::tie(self.proposal, self.signatures); }
};

// A proposal that changes only the number of `base`, for the caller to edit.
Proposal start_proposal(const Configuration& base);
// The one proposal that a member can authorise alone: it suspends that member.
Proposal make_freeze_proposal(const Configuration& base, std::string_view member_name);
// Returns the member of `base` whose only signature makes `signed_proposal` a freeze, or nullptr.
const MemberRecord* find_freezing_member(const Configuration& base, const SignedProposal& signed_proposal,
                                         bool is_suspended = false);
// The freeze of a suspended member would change nothing, so it is no link: the ledger records the key
// instead. Returns that member, or nullptr for any other proposal. Throws Error(bad_signature).
const MemberRecord* verify_suspended_freeze(const Configuration& base, const SignedProposal& signed_proposal);

// Adds the signature of the party `name`, or replaces its earlier one.
void add_signature(SignedProposal& signed_proposal, std::string_view name, const SigningKey& key);

// Throws Error(invalid_argument) unless `proposal` names `base`. Call it and verify_proposal_signatures
// before validate_transition, which takes seconds for the largest configurations.
void validate_proposal_base(const Configuration& base, const Proposal& proposal);
// Throws Error(invalid_argument) unless `proposal` is a permitted successor of `base`. A replica joins
// and leaves as a learner, so every voter of either configuration has its key in both.
void validate_transition(const Configuration& base, const Proposal& proposal);

// Throws Error(bad_signature) or Error(permission_denied) unless enough governors of `base` have signed,
// or the proposal is a member's freeze of its own key.
void verify_proposal_signatures(const Configuration& base, const SignedProposal& signed_proposal);

}  // namespace lemark
