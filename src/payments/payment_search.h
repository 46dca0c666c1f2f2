#pragma once

#include <absl/container/flat_hash_map.h>

#include "payments/payment_entry.h"

namespace lemark {

// Searches the committed history for the payments that ISO 20022 transactions may repeat.
//
// The transactions of a file often share a fingerprint. So a search keeps its results until the next one
// ends, which asks only for later entries, and reads no payload again. Methods block, and throw the errors
// of the client. The results are invalid once the client has adopted a disaster recovery.
class PaymentSearch {
 public:
  struct Query {
    const PaymentInstruction* instruction = nullptr;
    bool is_reference_used = false;
  };
  struct Match {
    bool is_recorded = false;              // Of a used reference: it has been used with the same keys.
    std::optional<LogIndex> duplicate_of;  // Of an unused reference.
    bool is_late_original = false;         // The transaction is unflagged, and its match has another MsgId.
  };

  // `reader` must outlive the search.
  explicit PaymentSearch(PaymentEntryReader& reader) : client_(reader.get_client()), reader_(reader) {}

  // Returns one result per query.
  std::vector<Match> find_matches(const std::vector<Query>& queries);
  // The last find_matches has covered every entry through this one.
  EntryId get_searched_id() const { return searched_id_; }

 private:
  struct ProbeResult {
    LogIndex next_index = 0;  // The first one that has not been searched.
    // By message_digest, so that a transaction skips its own message at once.
    std::map<ShortDigest, std::vector<LogIndex>> indexes;
  };
  using Payments = std::vector<RecordedPayment>;
  using Candidates = std::vector<const RecordedPayment*>;

  void update_probes(const std::vector<std::vector<PaymentProbe>>& probe_lists);
  void fetch_collisions(std::span<const PaymentProbe> probes);
  // Reads the results of probe_lists[index], and calls `handler` with the index and those that are no
  // siblings.
  void visit_candidates(const std::vector<Query>& queries,
                        const std::vector<std::vector<PaymentProbe>>& probe_lists,
                        const std::function<void(size_t, const Candidates&)>& handler);
  absl::flat_hash_map<PaymentProbe, Candidates> load_candidates(
      const std::vector<Query>& queries, const std::vector<std::vector<PaymentProbe>>& probe_lists);
  void load_payments(std::set<LogIndex> indexes);
  // Returns the entry that each of `originals` stands for, or 0 for nullptr.
  std::vector<LogIndex> resolve_originals(const Candidates& originals);

  Client& client_;
  PaymentEntryReader& reader_;
  EntryId searched_id_;
  absl::flat_hash_map<PaymentProbe, ProbeResult> probe_results_;
  std::map<LogIndex, Payments> payments_;           // The entries that the current search has needed.
  std::map<LogIndex, Payments> previous_payments_;  // The others of the previous search.
};

}  // namespace lemark
