#pragma once

#include "payments/candidate_index.h"

namespace lemark {

// Searches the committed history for the payments that ISO 20022 transactions may repeat. A transaction
// repeats whatever any attempt of it repeats, so the search follows the holds of unpaid attempts.
// Methods block, and throw the errors of the client.
class PaymentSearch {
 public:
  struct Query {
    const PaymentInstruction* instruction = nullptr;
    bool is_reference_used = false;
  };
  struct Match {
    // An entry has the transaction and this result already: one of the used reference, or else a hold.
    bool is_recorded = false;
    EntryId searched_id;  // Without duplicate_of, the search has covered every entry through it.
    // The others describe an unused reference.
    size_t hold_count = 0;
    std::optional<LogIndex> duplicate_of;
    const RecordedPayment* original = nullptr;  // The payment at duplicate_of, until the next search.
    bool is_replay = false;
    bool is_late_original = false;
    bool follows_refusal = false;  // A confirmation covers `original` only if it names that too.
    // Of the further paid matches that a confirmation would cover, as in PaymentLinks::paid_matches.
    std::vector<std::string> other_references;
  };

  // `reader` must outlive the search.
  PaymentSearch(PaymentEntryReader& reader, ConfirmedReferences confirmed_references)
      : reader_(reader), index_(reader), confirmed_references_(std::move(confirmed_references)) {}

  // Returns one result per query.
  std::vector<Match> find_matches(const std::vector<Query>& queries);

 private:
  struct UnusedReference;
  struct Comparison;

  void find_recorded_uses(const std::vector<Query>& queries, std::vector<Match>& matches);
  std::vector<Comparison> start_comparisons(std::span<UnusedReference> references);
  bool is_refusal_confirmed(const RecordedPayment& refusal, std::string_view reference);
  void run_comparisons(std::span<Comparison> comparisons);
  // Records the results of `comparisons`, and returns those of the holds that they have linked.
  std::vector<Comparison> follow_links(std::span<const Comparison> comparisons);
  void remove_other_payments(Comparison& comparison, CandidateIndex::Candidates& candidates) const;
  void resolve_originals(std::span<UnusedReference> references);

  PaymentEntryReader& reader_;
  CandidateIndex index_;
  const ConfirmedReferences confirmed_references_;
};

}  // namespace lemark
