#include "payments/payment_search.h"

#include <absl/container/flat_hash_set.h>

#include <list>

#include "crypto/hash.h"
#include "ledger/plain_payment.h"
#include "payments/blocking_calls.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

using References = absl::flat_hash_set<std::string_view>;

bool has_same_keys(const PaymentInstruction& instruction, const PaymentTransaction& transaction) {
  return transaction.reference == instruction.transfer.reference &&
         TransactionKeys::tie_fields(transaction.keys) == TransactionKeys::tie_fields(instruction.keys);
}

// Adds the lookup of the payments that have signed no identity.
std::vector<PaymentProbe> list_all_probes(const TransferRequest& transfer,
                                          const PaymentTransaction& attempt) {
  std::vector<PaymentProbe> probes = list_payment_probes(attempt);
  const auto message_key = static_cast<ShortDigest>(attempt.is_flagged ? 0 : attempt.keys.message_key);
  if (!attempt.is_flagged && message_key == 0) return probes;
  const Fingerprint fingerprint =
      compute_plain_fingerprint(transfer.debtor_account, transfer.amount_minor, transfer.currency);
  probes.push_back({.fingerprint = fingerprint, .message_key = message_key, .is_plain = true});
  if (message_key != 0)
    probes.push_back({.fingerprint = fingerprint, .message_key = unknown_message_key, .is_plain = true});
  return probes;
}

// An unpaid hold also has the CreDtTm, whose status it keeps `expired`.
bool is_recorded_by_hold(const PaymentInstruction& instruction, bool is_refused, const PaymentEntry& hold) {
  const std::optional<RecordedPayment>& payment = hold.payment;
  return payment && payment->is_unpaid_hold() != is_refused &&
         payment->transaction.is_flagged == instruction.is_flagged() &&
         has_same_keys(instruction, payment->transaction) &&
         (is_refused || hold.receipt.get_transfer().fields.payload_digest ==
                            compute_sha256({to_byte_view(instruction.transfer.payload)}));
}

}  // namespace

struct PaymentSearch::UnusedReference {
  const PaymentInstruction& instruction;
  Match& match;
  const RecordedPayment attempt{.transaction = instruction.get_transaction(),
                                .created_at = instruction.transfer.created_at,
                                .is_identified = !instruction.get_identity().is_ambiguous};
  std::vector<PaymentEntry> holds;
  const RecordedPayment* refusal = nullptr;  // The first of `holds` that has an original.
  bool is_confirmed = false;
  const RecordedPayment* unannounced_original = nullptr;  // It counts only if no attempt has another match.
  std::set<LogIndex> linked_indexes;                      // Of the unpaid holds of other references.
  std::list<RecordedPayment> linked_holds;                // Those that were found by their references.
  References sibling_references;                          // Of the messages of `holds`.
  const RecordedPayment* original = nullptr;
  std::vector<const RecordedPayment*> paid_matches;  // Those of `attempt`.

  bool is_refused() const { return refusal != nullptr && !is_confirmed; }
};

// Of one attempt of a transaction with the ledger.
struct PaymentSearch::Comparison {
  UnusedReference* reference;
  const RecordedPayment* attempt;
  PaymentLinks links;
};

std::vector<PaymentSearch::Match> PaymentSearch::find_matches(const std::vector<Query>& queries) {
  if (queries.empty()) return {};
  index_.start_search();
  std::vector<Match> matches(queries.size());
  find_recorded_uses(queries, matches);
  std::vector<UnusedReference> references;
  for (size_t offset = 0; offset < queries.size(); ++offset) {
    if (!queries[offset].is_reference_used)
      references.push_back({*queries[offset].instruction, matches[offset]});
  }
  for (std::vector<Comparison> comparisons = start_comparisons(references); !comparisons.empty();) {
    run_comparisons(comparisons);
    comparisons = follow_links(comparisons);
  }
  for (Match& match : matches) match.searched_id = index_.get_searched_id();
  for (UnusedReference& reference : references) {
    if (reference.original != nullptr) reference.unannounced_original = nullptr;
    if (reference.unannounced_original != nullptr) reference.original = reference.unannounced_original;
  }
  resolve_originals(references);
  const bool has_recovery =
      !confirmed_references_.empty() &&
      !list_recoveries(*reader_.get_client().get_context().get_configurations()).empty();
  for (UnusedReference& reference : references) {
    Match& match = reference.match;
    match.is_replay = reference.refusal == nullptr && reference.unannounced_original == nullptr &&
                      match.original != nullptr && is_replay_of_original(reference.attempt, *match.original);
    // Only a disaster recovery causes refusals without a hold, which this confirmation can follow.
    const bool may_follow_refusal = reference.refusal != nullptr || has_recovery;
    match.follows_refusal = match.original != nullptr && may_follow_refusal &&
                            confirmed_references_.contains(reference.attempt.transaction.reference);
    for (const RecordedPayment* payment : reference.paid_matches) {
      if (match.original != nullptr &&
          payment->transaction.reference != match.original->transaction.reference)
        match.other_references.push_back(payment->transaction.reference);
    }
    match.is_recorded =
        !match.is_replay && std::ranges::any_of(reference.holds, [&](const PaymentEntry& hold) {
          return is_recorded_by_hold(reference.instruction, match.duplicate_of.has_value(), hold);
        });
  }
  return matches;
}

void PaymentSearch::find_recorded_uses(const std::vector<Query>& queries, std::vector<Match>& matches) {
  std::vector<size_t> offsets;
  std::vector<CandidateIndex::Lookup> lookups;
  for (size_t offset = 0; offset < queries.size(); ++offset) {
    if (!queries[offset].is_reference_used) continue;
    const PaymentIdentity& identity = queries[offset].instruction->get_identity();
    const Fingerprint fingerprint{identity.fingerprints[0].kind, identity.fingerprints[0].value};
    offsets.push_back(offset);
    lookups.push_back({queries[offset].instruction, {{fingerprint, identity.message_key}}, true});
  }
  index_.visit_candidates(lookups, [&](size_t offset, const CandidateIndex::Candidates& candidates) {
    matches[offsets[offset]].is_recorded =
        std::ranges::any_of(candidates, [&](const RecordedPayment* payment) {
          return has_same_keys(*lookups[offset].instruction, payment->transaction);
        });
  });
}

std::vector<PaymentSearch::Comparison> PaymentSearch::start_comparisons(
    std::span<UnusedReference> references) {
  std::vector<CandidateIndex::Lookup> lookups;
  std::vector<std::string_view> names;
  for (const UnusedReference& reference : references) {
    lookups.push_back({&reference.instruction,
                       list_all_probes(reference.instruction.transfer, reference.attempt.transaction)});
    names.push_back(reference.attempt.transaction.reference);
  }
  // This sets searched_id first, so execution refuses the result if the next call misses a hold.
  index_.fetch_probes(lookups);
  std::vector<std::vector<PaymentEntry>> holds = reader_.read_holds(names);

  std::vector<Comparison> comparisons;
  for (size_t offset = 0; offset < references.size(); ++offset) {
    UnusedReference& reference = references[offset];
    reference.holds = std::move(holds[offset]);
    reference.match.hold_count = reference.holds.size();
    for (const PaymentEntry& hold : reference.holds) {
      if (reference.refusal == nullptr && hold.payment && !hold.payment->is_unpaid_hold())
        reference.refusal = &*hold.payment;
    }
    reference.is_confirmed =
        reference.refusal != nullptr && is_refusal_confirmed(*reference.refusal, names[offset]);
    // A refusal is final, and its comparisons only find the matches that it names.
    if (!reference.is_confirmed) reference.original = reference.refusal;
    // The holds come first, since they set sibling_references.
    for (const PaymentEntry& hold : reference.holds) {
      if (hold.payment) comparisons.push_back({&reference, &*hold.payment});
    }
    comparisons.push_back({&reference, &reference.attempt});
  }
  return comparisons;
}

bool PaymentSearch::is_refusal_confirmed(const RecordedPayment& refusal, std::string_view reference) {
  if (!confirmed_references_.contains(std::string(reference))) return false;
  if (!refusal.follows_confirmation) return true;
  index_.load_entries({refusal.original_index});
  const RecordedPayment* original = index_.find_payment(refusal.original_index);
  return original == nullptr || confirmed_references_.contains(original->transaction.reference);
}

void PaymentSearch::run_comparisons(std::span<Comparison> comparisons) {
  const std::chrono::seconds window(
      reader_.get_client().get_context().get_configuration()->duplicate_window_seconds);
  const auto run_step = [&](const auto& list_probes) {
    std::vector<Comparison*> selected;
    std::vector<CandidateIndex::Lookup> lookups;
    for (Comparison& comparison : comparisons) {
      std::vector<PaymentProbe> probes = list_probes(comparison);
      if (probes.empty()) continue;
      selected.push_back(&comparison);
      lookups.push_back({&comparison.reference->instruction, std::move(probes)});
    }
    index_.visit_candidates(lookups, [&](size_t offset, CandidateIndex::Candidates candidates) {
      Comparison& comparison = *selected[offset];
      remove_other_payments(comparison, candidates);
      comparison.links = find_links(*comparison.attempt, candidates, Duration(window).count());
    });
  };
  // All payments without identifiers share their instruction fingerprint. It alone never makes a replay, so
  // its candidates matter only if there is no other match.
  run_step([](const Comparison& comparison) {
    std::vector<PaymentProbe> probes = list_payment_probes(comparison.attempt->transaction);
    std::erase_if(probes, [](const PaymentProbe& probe) {
      return probe.fingerprint.kind == FingerprintKind::instruction;
    });
    return probes;
  });
  run_step([](const Comparison& comparison) {
    // An InstrId is selective, and a refusal must name its matches too.
    const RecordedPayment* original = comparison.links.is_unannounced ? nullptr : comparison.links.original;
    const RecordedPayment& attempt = *comparison.attempt;
    if (original != nullptr &&
        (!attempt.transaction.keys.has_instruction_id || is_replay_of_original(attempt, *original)))
      return std::vector<PaymentProbe>();
    return list_all_probes(comparison.reference->instruction.transfer, comparison.attempt->transaction);
  });
  run_step([](const Comparison& comparison) {
    if (!comparison.links.is_late_original || comparison.links.is_unannounced)
      return std::vector<PaymentProbe>();
    PaymentTransaction transaction = comparison.attempt->transaction;
    transaction.is_flagged = true;
    return list_all_probes(comparison.reference->instruction.transfer, transaction);
  });
}

std::vector<PaymentSearch::Comparison> PaymentSearch::follow_links(std::span<const Comparison> comparisons) {
  std::vector<Comparison> linked;
  const auto link_hold = [&linked](UnusedReference& reference, const RecordedPayment& hold) {
    if (reference.original != nullptr || !reference.linked_indexes.insert(hold.id.index).second) return;
    linked.push_back({&reference, &hold});
    if (!hold.is_unpaid_hold() || reference.linked_indexes.size() > max_linked_hold_count)
      reference.original = &hold;
  };
  const auto remove_decided = [&linked] {
    std::erase_if(linked, [](const Comparison& item) { return item.reference->original != nullptr; });
  };
  for (const auto& [reference, attempt, links] : comparisons) {
    if (!attempt->is_hold) reference->paid_matches = links.paid_matches;
    if (reference->is_refused()) continue;
    if (links.is_unannounced) {
      reference->unannounced_original = links.original;
    } else if (links.original != nullptr && (reference->original == nullptr || !attempt->is_hold)) {
      // The transaction's own match is the one that can be a replay.
      reference->original = links.original;
      reference->match.is_late_original = links.is_late_original;
    }
    for (const RecordedPayment* hold : links.unpaid_holds) link_hold(*reference, *hold);
  }
  remove_decided();

  // Every entry of a linked reference is an attempt of the same payment, whatever its MsgId and its content.
  std::vector<std::string> names;
  names.reserve(linked.size());
  for (const Comparison& comparison : linked) names.push_back(comparison.attempt->transaction.reference);
  const std::vector<std::optional<Receipt>> first_uses = find_first_uses(reader_.get_client(), names);
  const std::vector<std::vector<PaymentEntry>> holds = reader_.read_holds({names.begin(), names.end()});
  std::set<LogIndex> indexes;
  for (const std::optional<Receipt>& use : first_uses) {
    if (use) indexes.insert(use->get_index());
  }
  index_.load_entries(std::move(indexes));
  for (size_t offset = 0; offset < names.size(); ++offset) {
    UnusedReference& reference = *linked[offset].reference;
    if (const std::optional<Receipt>& use = first_uses[offset]; use && reference.original == nullptr)
      reference.original = index_.find_payment(use->get_index());
    for (const PaymentEntry& hold : holds[offset]) {
      if (hold.payment) link_hold(reference, reference.linked_holds.emplace_back(*hold.payment));
    }
  }
  remove_decided();
  return linked;
}

void PaymentSearch::remove_other_payments(Comparison& comparison,
                                          CandidateIndex::Candidates& candidates) const {
  UnusedReference& reference = *comparison.reference;
  const RecordedPayment& attempt = *comparison.attempt;
  const std::string& own_reference = reference.attempt.transaction.reference;
  References linked_siblings;
  References& siblings =
      attempt.transaction.reference == own_reference ? reference.sibling_references : linked_siblings;
  for (const RecordedPayment* candidate :
       std::span(candidates).first(attempt.is_hold ? candidates.size() : 0)) {
    if (candidate->message_digest == attempt.message_digest &&
        candidate->transaction.reference != attempt.transaction.reference)
      siblings.insert(candidate->transaction.reference);
  }
  std::erase_if(candidates, [&](const RecordedPayment* candidate) {
    // A duplicate stands for its original. If that was in the same message, it is another payment.
    const ShortDigest digest =
        candidate->original_index != 0 ? candidate->original_digest : candidate->message_digest;
    if (digest == reference.instruction.get_identity().message_digest ||
        (!siblings.empty() && siblings.contains(candidate->transaction.reference)))
      return true;
    // The reference has been used since its lookup, which execution will report.
    if (!candidate->is_marker_record && candidate->ledger_reference == own_reference) return true;
    if (reference.is_refused()) return candidate->id.index > reference.refusal->id.index;
    // The sender cannot have known of a payment that has settled since the first refusal. No later one
    // counts, so a repeated confirmation covers nothing more.
    return reference.is_confirmed &&
           (candidate->id.index <= reference.refusal->id.index || candidate->is_rejected ||
            candidate->has_ended_unpaid || confirmed_references_.contains(candidate->transaction.reference));
  });
}

void PaymentSearch::resolve_originals(std::span<UnusedReference> references) {
  // A later call of this search can have found an entry after searched_id, which must not precede
  // duplicate_of.
  const auto set_original = [](Match& match, EntryId id) {
    match.duplicate_of = id.index;
    match.searched_id = std::max(match.searched_id, id);
  };
  std::vector<Match*> marker_matches;
  std::vector<std::string> ledger_references;
  for (const UnusedReference& reference : references) {
    if (reference.original == nullptr) continue;
    set_original(reference.match, reference.original->id);
    if (!reference.original->is_marker_record) continue;
    marker_matches.push_back(&reference.match);
    ledger_references.push_back(reference.original->ledger_reference);
  }
  auto marker_match = marker_matches.begin();
  for (const std::optional<Receipt>& use : find_first_uses(reader_.get_client(), ledger_references)) {
    if (use) set_original(**marker_match, use->get_leaf().id);
    ++marker_match;
  }
  std::set<LogIndex> indexes;
  for (const UnusedReference& reference : references) {
    if (reference.match.duplicate_of) indexes.insert(*reference.match.duplicate_of);
  }
  index_.load_entries(std::move(indexes));
  for (const UnusedReference& reference : references) {
    Match& match = reference.match;
    if (!match.duplicate_of) continue;
    while ((match.original = index_.find_payment(*match.duplicate_of)) != nullptr &&
           match.original->original_index != 0)
      match.duplicate_of = match.original->original_index;
  }
}

}  // namespace lemark
