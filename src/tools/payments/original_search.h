#pragma once

#include <span>

#include "client/client.h"
#include "tools/payments/message_log.h"
#include "tools/payments/recent_entries.h"

namespace lemark {

// Copies into SentMessages the possible originals that only the ledger describes: those of other
// senders, those that a flagged resend can have at any age, and those that version 1 of the database has
// without their content. It reads each feed and each payload once. Methods block, and throw the errors of the
// client.
class OriginalSearch {
 public:
  // The arguments must outlive the search. `first_index` is as in RecentEntries.
  OriginalSearch(Client& client, SentMessages& sent_messages, SqliteConnection& connection, MessageLog& log,
                 const RecoveryGuard& recovery_guard, LogIndex first_index)
      : client_(client),
        sent_messages_(sent_messages),
        connection_(connection),
        log_(log),
        recovery_guard_(recovery_guard),
        recent_entries_(client, sent_messages, connection, recovery_guard, first_index) {}

  void import_originals(std::span<const PaymentInstruction> instructions);
  // Imports the unread markers after `after_index`, also those that have committed since import_originals.
  void import_new_markers(LogIndex after_index);
  // Imports the entries of those `references` that are not known to have settled. Returns those without an
  // entry.
  std::vector<std::string> import_entries(std::vector<std::string> references);
  // True if import_originals has read every settled transfer with the money of `transfer`.
  bool is_complete(const TransferRequest& transfer) const;

 private:
  using Instructions = std::vector<const PaymentInstruction*>;
  struct Payment {
    std::string reference;
    std::optional<TransactionKeys> identity;  // Unless the payload is no ISO 20022 transaction.
    bool is_settled = false;
  };
  struct Account {
    bool is_complete = false;
    // The settled transfers whose payloads have not been read, by compute_candidate_key.
    std::map<int64_t, std::vector<LogIndex>> unread_indexes;
  };

  void import_recent_originals(std::span<const PaymentInstruction> instructions);
  // Imports a bounded number of the newest unread markers after `after_index`. Returns false if there is
  // none.
  bool import_next_markers(LogIndex after_index);
  bool is_recorded(std::string_view reference) const;
  std::string get_ledger_reference(const std::string& reference) const;
  void index_version_1_chunks(int64_t message_key);
  void import_version_1_records(const Instructions& instructions);
  void import_flagged_originals(const Instructions& instructions);
  // Appends the references of the unsettled records that a rule of MessageMatcher can link to `resend`,
  // unless an earlier call has listed them.
  void list_recorded_originals(const TransferRequest& resend, std::vector<std::string>& references);
  // Reads the entries of all references that version 1 has for the message.
  void import_message_originals(int64_t message_key);
  // Returns the index of each reference's entry, if it has one.
  std::vector<std::optional<LogIndex>> find_entry_indexes(const std::vector<std::string>& references);
  Account read_account(const TransferRequest& transfer);
  // Also imports the markers of the resends that have executed under their originals' references.
  std::vector<Payment> read_payments(const std::vector<LogIndex>& indexes);
  // Stores the payments of `unstored_payments_`.
  void store_payments();

  Client& client_;
  SentMessages& sent_messages_;
  SqliteConnection& connection_;
  MessageLog& log_;
  const RecoveryGuard& recovery_guard_;
  RecentEntries recent_entries_;
  bool has_read_feed_ = false;
  bool has_read_markers_ = false;
  const std::shared_ptr<const Configuration> configuration_ = client_.get_context().get_configuration();
  std::map<std::string, Account> accounts_;  // By currency.
  std::set<int64_t> imported_message_keys_;
  std::set<std::tuple<std::string_view, int64_t, int64_t>>
      listed_keys_;  // Of list_recorded_originals, with their conditions.
  std::vector<Payment> unstored_payments_;
};

}  // namespace lemark
