#pragma once

// A statement proves every settled transfer of one account between two of its balances.

#include <functional>

#include "receipt/proof_file.h"
#include "receipt/receipt.h"

namespace lemark {

// The balance at a close_statement entry or after a settled transfer. The default is the state of any account
// before its first transfer.
struct BalanceEntry {
  std::string account;
  std::string currency;
  EntryId id;
  Timestamp ledger_time = 0;
  int64_t balance_minor = 0;
  uint64_t sequence = 0;
  std::string receipt_text;  // Empty for the default.
  // Only a statement's entries prove the balance after a transfer, so it cannot open another statement.
  bool is_after_transfer = false;
};

// Throws an Error unless `receipt_text` is a valid receipt of a settled close_statement.
BalanceEntry verify_balance_entry(const ConfigurationHistory& history, std::string_view receipt_text);

// Throws an Error unless `receipt_text` is a valid receipt of a settled transfer of `account`. It does not
// verify `balance_minor`.
BalanceEntry verify_closing_transfer(const ConfigurationHistory& history, std::string_view receipt_text,
                                     std::string_view account, int64_t balance_minor);
// The balance of `account` after it has paid or received the amount of `fields`.
int64_t apply_transfer_amount(int64_t balance_minor, std::string_view account, const TransferFields& fields);

// Returns a statement file in parts, which the caller concatenates.
class StatementFormatter {
 public:
  std::string format_header(const ConfigurationHistory& history, const BalanceEntry& opening,
                            const BalanceEntry& closing);
  // Takes the ranges of the account's settled transfers, in ledger order.
  std::string format_entries(const ConfigurationHistory& history, const ReceiptRange& range);

 private:
  ConfigurationProofFormatter configurations_;
  std::optional<Checkpoint> checkpoint_;
};

// One settled transfer, from the account's side. The views are valid during the handler's call.
struct StatementEntry {
  EntryId id;
  Timestamp ledger_time = 0;
  TransferFields fields;
  bool is_credit = false;
  uint64_t sequence = 0;
  int64_t balance_minor = 0;   // After the transfer.
  const Leaf* leaf = nullptr;  // Valid during the call of the EntryHandler.
};

// Verifies a statement file offline, in bounded memory. Methods throw an Error that says what is wrong.
class StatementVerifier {
 public:
  using EntryHandler = std::function<void(const StatementEntry&)>;

  // Verifies the two balances. Extends `history` by the file's links. Both must outlive the verifier.
  StatementVerifier(std::istream& input, ConfigurationHistory& history);

  const BalanceEntry& get_opening() const { return opening_; }
  const BalanceEntry& get_closing() const { return closing_; }
  // Passes each entry to `handler`. The statement is complete only if this returns.
  void verify_entries(const EntryHandler& handler);
  // As VerifiedEvidence::unknown_recoveries. Call it after verify_entries.
  std::vector<Recovery> list_unknown_recoveries() const { return reader_.list_added_recoveries(); }

 private:
  void verify_range_line(ByteView encoded, const CommitCertificate& certificate, const EntryHandler& handler);
  void advance_position(const Leaf& leaf);

  ConfigurationHistory& history_;
  ProofFileReader reader_;
  BalanceEntry opening_;
  BalanceEntry closing_;
  StatementEntry position_;  // The latest entry, or the opening balance.
};

}  // namespace lemark
