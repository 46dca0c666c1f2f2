#pragma once

#include <absl/container/flat_hash_map.h>

#include "payments/payment_entry.h"

namespace lemark {

// Reads the entries that collide with ISO 20022 transactions from committed history.
//
// The transactions of a file often share a fingerprint. So a search keeps its results until the next one
// ends, which asks only for later entries, and reads no payload again. Methods block, and throw the errors of
// the client. The results are invalid once the client has adopted a disaster recovery.
class CandidateIndex {
 public:
  using Candidates = std::vector<const RecordedPayment*>;  // Valid until the next start_search.
  struct Lookup {
    const PaymentInstruction* instruction = nullptr;  // The results omit its siblings.
    std::vector<PaymentProbe> probes;
    bool is_reference_used = false;
  };

  // `reader` must outlive the index.
  explicit CandidateIndex(PaymentEntryReader& reader) : reader_(reader) {}

  void start_search();
  // Finds the indexes for the probes that are new in this search.
  void fetch_probes(std::span<const Lookup> lookups);
  // Also reads their entries, and calls `handle_candidates` with the offset and the results of each lookup.
  void visit_candidates(std::span<const Lookup> lookups,
                        const std::function<void(size_t, Candidates)>& handle_candidates);
  void load_entries(std::set<LogIndex> indexes);
  // Returns nullptr for a marker, and for any other entry without a payment. Requires load_entries.
  const RecordedPayment* find_payment(LogIndex index) const;
  // This search has covered every entry through the result.
  EntryId get_searched_id() const { return searched_id_; }

 private:
  struct ProbeResult {
    LogIndex next_index = 0;  // The first one that has not been searched.
    // By message_digest, so that a transaction skips its own message at once.
    std::map<ShortDigest, std::vector<LogIndex>> indexes;
  };
  using ProbeResults = absl::flat_hash_map<PaymentProbe, ProbeResult>;
  using Payments = std::map<LogIndex, std::vector<RecordedPayment>>;

  // Sets has_ended_unpaid.
  void read_final_outcomes(const std::vector<Receipt>& opening_events);
  void fetch_collisions(std::span<const PaymentProbe> probes);
  absl::flat_hash_map<PaymentProbe, Candidates> load_candidates(std::span<const Lookup> lookups);

  PaymentEntryReader& reader_;
  EntryId searched_id_;
  // Each pair has what the current search has needed, and the rest of the previous search.
  ProbeResults probe_results_, previous_probe_results_;
  Payments payments_, previous_payments_;
};

}  // namespace lemark
