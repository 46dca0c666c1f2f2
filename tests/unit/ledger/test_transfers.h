#pragma once

// Configurations and transfers for tests and benchmarks of the ledger.

#include "ledger/ledger.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"

namespace lemark {

constexpr Timestamp one_second = 1'000'000;

inline Configuration make_genesis(size_t member_count, uint64_t debit_cap_minor, uint64_t window_seconds) {
  Configuration genesis = make_test_genesis(3, member_count);
  genesis.duplicate_window_seconds = window_seconds;
  for (MemberRecord& member : genesis.members) {
    for (DebitCap& cap : member.debit_caps) cap.amount_minor = debit_cap_minor;
  }
  return genesis;
}

inline TestTransfer make_transfer(std::string reference, std::string debtor, std::string creditor,
                                  uint64_t amount_minor = 1) {
  return {.reference = std::move(reference),
          .debtor_account = std::move(debtor),
          .creditor_account = std::move(creditor),
          .amount_minor = amount_minor};
}

inline TestTransfer make_account_operation(Operation operation, std::string reference, std::string account) {
  TestTransfer transfer = make_transfer(std::move(reference), std::move(account), "", 0);
  transfer.operation = operation;
  return transfer;
}

// A batch that names `member`, signed with the key of `key_owner`.
inline SharedBatch sign_with_key_of(std::string_view key_owner, std::string_view member,
                                    const TestTransfer& transfer) {
  return sign_batch(test_origin, member, make_test_key(key_owner), std::array{transfer.to_transfer()});
}

}  // namespace lemark
