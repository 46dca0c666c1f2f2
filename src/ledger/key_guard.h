#pragma once

#include "ledger/ledger_tables.h"
#include "ledger/prepared_transfers.h"

namespace lemark {

// Enforces the rights of delegated keys, and approvals (docs/execution.md, "Keys"). One instance serves one
// frame. A request of a configuration key that has no approval does not need it.
class KeyGuard {
 public:
  KeyGuard(LedgerTables& tables, Timestamp ledger_time) : tables_(tables), ledger_time_(ledger_time) {}

  // Call it for each transfer of a batch that `is_delegated`. A change of keys is alone in its
  // batch, so the result is the same for the whole batch.
  bool is_signer_authorized(const PreparedBatch& batch);
  // These are for an authorized transfer. The first returns the outcome that rejects it, if any.
  std::optional<Outcome> find_rejection(const PreparedTransfer& transfer) const;
  // Call it once the transfer has settled or opened.
  void charge_daily_limit(const PreparedTransfer& transfer);
  // The IDs of its signer and its approver, each zero unless that is a delegated key.
  static std::array<RecordKey, 2> get_key_ids(const PreparedTransfer& transfer);

 private:
  // Returns null unless the delegated key `key_id` of `member` has its rights now.
  const MemberKey* find_active_key(const MemberRecord& member, const RecordKey& key_id) const;
  bool is_approval_valid(const PreparedTransfer& transfer) const;
  // The usage including `fields`, and its limit. Nothing if no daily limit applies.
  std::optional<std::pair<DailyUsage, uint64_t>> compute_usage(const OperationFields& fields) const;

  LedgerTables& tables_;
  const Timestamp ledger_time_;
  // The last batch of is_signer_authorized, and its key if that is authorized.
  const PreparedBatch* batch_ = nullptr;
  std::optional<KeyGrant> grant_;
  LogIndex grant_index_ = 0;
};

// `member` has a delegated key.
const KeyRing& get_key_ring(LedgerTables& tables, std::string_view member);
bool are_keys_paused(LedgerTables& tables, const KeyRing& ring);
// Ends the delegated keys of each member whose configuration key differs between the two configurations.
void supersede_keys(LedgerTables& tables, const Configuration& previous, const Configuration& next,
                    LogIndex index);

}  // namespace lemark
