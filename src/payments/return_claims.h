#pragma once

#include "client/client.h"
#include "payments/instruction.h"

namespace lemark {

// The ledger stops a second return of more than half of a payment. A smaller one could pay again under
// another RtrId, and history has no index of returns. So before such a pacs.004 transaction is sent, a hold
// records it as a claim. The claims for one payment and amount are numbered without gaps, so all senders see
// one order.
class ReturnClaims {
 public:
  // `client` must outlive the claims.
  ReturnClaims(Client& client, ConfirmedReferences confirmed_references)
      : client_(client), confirmed_references_(std::move(confirmed_references)) {}

  // Takes each transaction of a file in order. Those of one message are separate returns.
  void add_transaction(const PaymentInstruction& instruction);
  // Returns the refusal of a transaction with an unused reference that may repeat another return of
  // `payment`. Blocks, and throws the errors of the client.
  std::optional<InstructionAnswer> claim_return(const PaymentInstruction& instruction,
                                                const Receipt& payment);

 private:
  struct Claim;

  std::optional<Claim> read_claim(const std::string& hold_reference);
  bool may_repeat(const Claim& claim, const Claim& earlier, uint64_t message_index) const;

  Client& client_;
  const ConfirmedReferences confirmed_references_;
  std::map<std::string, uint64_t> message_indexes_;  // By normalized reference.
};

}  // namespace lemark
