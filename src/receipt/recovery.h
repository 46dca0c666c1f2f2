#pragma once

// The disaster recoveries of a history. A recovered ledger reuses the indexes of the entries that it
// discarded, so its terms and feed cursors are offset by values that only this recovery has.

#include "receipt/configuration_history.h"

namespace lemark {

// The first line of the link of a recovery.
constexpr std::string_view recovery_header = "lemark/recovery/v1";

// Whether the ledger that resumed from `resume_id` lacks the entry `id` of the earlier replicas. A later term
// can have replaced the salvaged tail, so its entries are discarded at any index.
inline bool is_discarded(EntryId id, EntryId resume_id) {
  return id.index >= resume_id.index || id.term > resume_id.term;
}

struct Recovery {
  uint64_t configuration_number = 0;  // Of the configuration that the recovery created.
  EntryId resume_id;
  // Through this index, the ledger provably equals what the earlier replicas had committed.
  LogIndex certified_index = 0;
  // The first 8 bytes of the configuration's digest, big-endian. It also distinguishes the recovery from one
  // that it discarded, and that the history therefore lacks.
  uint64_t salt = 0;
  Digest resume_root{};  // Recoveries from the same entries differ in the time of their resume checkpoints.
  ReplicaSet voters = 0;
  std::optional<Term> first_term;  // Absent from the links of releases before 1.3.0.
  std::vector<LostRange> lost_ranges;

  bool operator==(const Recovery&) const = default;

  static constexpr uint32_t min_skipped_term_count = 1U << 20;

  // The new replicas hold their first election above this term. Those of release 1.0.0 skipped no term.
  Term get_base_term() const {
    return first_term.value_or(
        Term(resume_id.term.get_number() + min_skipped_term_count + salt % (1U << 26)));
  }
  // Whether the new replicas made `certificate` without having skipped to the base term. Does not verify it.
  bool is_unskipped_certificate(const CommitCertificate& certificate) const {
    return certificate.checkpoint.id.term.get_number() < min_skipped_term_count &&
           certificate.checkpoint.configuration_number >= configuration_number &&
           (collect_replicas(certificate.signatures) & ~voters) == 0;
  }
  // Whether `id` is an entry of the earlier replicas that the recovered ledger lacks. After a recovery by
  // release 1.0.0 it is also true of the new replicas' entries, so callers must exclude those.
  bool has_discarded_entry(EntryId id) const {
    return is_discarded(id, resume_id) && id.term <= get_base_term();
  }
};

// Requires a proposal with a resume checkpoint.
Recovery make_recovery(const Proposal& proposal);

// In ledger order.
std::vector<Recovery> list_recoveries(const ConfigurationHistory& history);

// The number of leading recoveries that both results of list_recoveries have.
size_t count_common_recoveries(const std::vector<Recovery>& first, const std::vector<Recovery>& second);

// Orders the epochs that two results of list_recoveries lead to: by ancestry, and else by first_term. A link
// without one precedes every link that has one.
std::partial_ordering compare_epochs(const std::vector<Recovery>& first, const std::vector<Recovery>& second);

// The recoveries of `history` that `known` lacks. A verifier must name them beside its verdict.
std::vector<Recovery> list_unknown_recoveries(const ConfigurationHistory& history,
                                              const ConfigurationHistory& known);
std::string describe_unknown_recovery(const Recovery& recovery);

// Returns 0 without a recovery. The number of recoveries does not identify the last one, since a recovery can
// discard an earlier one.
inline uint64_t get_last_recovery_salt(const ConfigurationHistory& history) {
  const std::vector<Recovery> recoveries = list_recoveries(history);
  return recoveries.empty() ? 0 : recoveries.back().salt;
}

// Returns the first recovery that discarded `checkpoint`.
std::optional<Recovery> find_discarding_recovery(const ConfigurationHistory& history,
                                                 const Checkpoint& checkpoint);

}  // namespace lemark
