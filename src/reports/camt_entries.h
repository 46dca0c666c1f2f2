#pragma once

// The elements that camt.053.001.08 and camt.054.001.08 share.

#include "client/transfer_page.h"
#include "receipt/entry_configurations.h"
#include "receipt/statement.h"

namespace lemark {

// An element of the type CashAccount38 or CashAccount39. `currency` may be empty.
std::string format_camt_account(std::string_view element_name, std::string_view account,
                                std::string_view currency);

struct CamtEntry {
  std::string xml;               // An element Ntry.
  std::string payload_mismatch;  // If the payload contradicts the transfer, `xml` has nothing of it.
};

// A payer chooses the payload of a transfer. This class copies from it only what agrees with the transfer and
// with the schema.
class CamtEntryFormatter {
 public:
  // `history` must outlive this object.
  explicit CamtEntryFormatter(const ConfigurationHistory& history)
      : configuration_(history.get_latest()), entry_configurations_(history) {}

  // `payload` is empty, or has the entry's payload_digest. `original` is null, or the payment that the entry
  // returns, whose identifiers the entry then has.
  CamtEntry format_entry(const StatementEntry& entry, std::string_view payload,
                         const SignedTransfer* original = nullptr) const;

 private:
  std::string format_original_references(const SignedTransfer& original) const;

  const Configuration& configuration_;
  EntryConfigurations entry_configurations_;
};

}  // namespace lemark
