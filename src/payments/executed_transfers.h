#pragma once

#include "client/client.h"
#include "payments/bic_changes.h"
#include "payments/instruction.h"
#include "receipt/entry_configurations.h"

namespace lemark {

// Finds the entries of a file's instructions, so that a file can be sent again after a BIC has moved or a
// clock was corrected. Its methods block, and throw Error(unavailable). For one thread at a time.
class ExecutedTransfers {
 public:
  // `client` must outlive this object.
  explicit ExecutedTransfers(Client& client,
                             std::shared_ptr<BicChanges> bic_changes = std::make_shared<BicChanges>())
      : client_(client), bic_changes_(std::move(bic_changes)) {}

  // Returns the configuration under which `transfer` has executed, if it has and if the BICs of
  // `institution_bic` may have changed since. It reads only the reference and created_at of `transfer`.
  std::shared_ptr<const Configuration> find_former_configuration(std::string_view institution_bic,
                                                                 const TransferRequest& transfer);
  // True if the payment of `instruction` has an entry, so that sending it moves no money.
  bool has_executed(const PaymentInstruction& instruction);

 private:
  // The entries of one reference and created_at.
  struct Original {
    std::string reference;
    Timestamp created_at = 0;
    std::optional<Receipt> receipt;
    std::optional<LogIndex> first_index;  // That of its opening event, if it has one. Read on demand.
  };

  Original& find_original(const TransferRequest& transfer);
  LogIndex find_first_index(const Receipt& receipt);

  Client& client_;
  const std::shared_ptr<BicChanges> bic_changes_;
  std::shared_ptr<const ConfigurationHistory> history_;
  std::optional<EntryConfigurations> configurations_;  // Of history_.
  Original original_;                                  // The latest that was looked up.
};

}  // namespace lemark
