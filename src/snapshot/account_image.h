#pragma once

// A snapshot stores accounts in groups of consecutive IDs, each in two pieces:
//   names     the encoded AccountNames, which never change once the group is full
//   balances  per account, the balance as a zigzag varint and the sequence number as a varint

#include "ledger/ledger.h"
#include "snapshot/piece_store.h"

namespace lemark {

struct AccountGroupDescriptor {
  PieceId names;
  PieceId balances;

  static auto tie_fields(auto& self) { return std::tie(self.names, self.balances); }
};

// The snapshot builder's own copy of the balances.
class AccountImage {
 public:
  static constexpr size_t group_account_count = size_t{1} << 18;

  AccountImage() = default;
  // Loads the groups, and restores each account in `ledger` too.
  AccountImage(const PieceStore& pieces, const std::vector<AccountGroupDescriptor>& descriptors,
               Ledger& ledger);

  // Applies `delta`, writes the pieces that it changes, and returns every group's descriptor.
  // Throws MemoryCorruption instead of writing a corrupt group.
  std::vector<AccountGroupDescriptor> apply_delta(const PieceStore& pieces, const LedgerDelta& delta);

 private:
  struct Group {
    AccountGroupDescriptor descriptor;
    std::vector<AccountBalance> balances;
    Bytes names;                    // Empty once the group is full and written.
    uint64_t balance_checksum = 0;  // The total of sum_words of each balance.
    uint64_t name_checksum = 0;     // sum_bytes(names).
    bool has_new_names = false;
    bool has_new_balances = false;
  };

  void add_accounts(ByteView encoded_names);
  void add_to_balance(AccountId id, int64_t amount_minor);
  static void write_group(const PieceStore& pieces, Group& group);

  std::vector<Group> groups_;
};

}  // namespace lemark
