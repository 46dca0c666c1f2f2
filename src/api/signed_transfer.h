#pragma once

#include "api/requests.h"
#include "receipt/authorization.h"

namespace lemark {

// Asks for a committed transfer as its member sent it.
struct SignedTransferQuery {
  LogIndex index = 0;
  LogIndex min_commit_index = 0;
  std::string caller_name;  // As in StatusQuery.
};

struct SignedTransferAnswer {
  ReceiptRange receipt;  // One leaf. The server checks that the caller may read it.
  Bytes payload;
  Authorization authorization;
  LogIndex commit_index = 0;
  std::optional<ConditionProof> condition;  // Only for a batch of version 4.
};

}  // namespace lemark
