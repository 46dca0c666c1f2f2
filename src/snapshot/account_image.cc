#include "snapshot/account_image.h"

#include <utility>

#include "common/varint.h"

namespace lemark {

AccountImage::AccountImage(const PieceStore& pieces, const std::vector<AccountGroupDescriptor>& descriptors,
                           Ledger& ledger) {
  for (const AccountGroupDescriptor& descriptor : descriptors) {
    Group& group = groups_.emplace_back(Group{descriptor});
    Bytes names = pieces.read_piece(descriptor.names);
    const Bytes balances = pieces.read_piece(descriptor.balances);
    ByteReader name_reader(names);
    ByteReader balance_reader(balances);
    while (!name_reader.get_remaining().empty()) {
      const auto account = name_reader.read_value<AccountName>();
      AccountBalance& balance = group.balances.emplace_back();
      balance.balance_minor = decode_zigzag(read_varint(balance_reader));
      balance.sequence = read_varint(balance_reader);
      group.balance_checksum += sum_words(balance.balance_minor, balance.sequence);
      ledger.restore_account(account.name, account.currency, balance);
    }
    balance_reader.expect_end();
    group.name_checksum = sum_bytes(names);
    if (group.balances.size() < group_account_count) group.names = std::move(names);
  }
}

std::vector<AccountGroupDescriptor> AccountImage::apply_delta(const PieceStore& pieces,
                                                              const LedgerDelta& delta) {
  add_accounts(delta.opened_accounts);
  for (const std::vector<Movement>& movements : delta.movements) {
    for (const Movement& movement : movements) {
      add_to_balance(movement.debtor, -movement.amount_minor);
      add_to_balance(movement.creditor, movement.amount_minor);
    }
  }
  std::vector<AccountGroupDescriptor> descriptors;
  for (Group& group : groups_) {
    write_group(pieces, group);
    descriptors.push_back(group.descriptor);
  }
  return descriptors;
}

void AccountImage::add_accounts(ByteView encoded_names) {
  ByteReader reader(encoded_names);
  while (!reader.get_remaining().empty()) {
    if (groups_.empty() || groups_.back().balances.size() == group_account_count) groups_.emplace_back();
    Group& group = groups_.back();
    const size_t offset = group.names.size();
    ByteWriter(group.names).write_fields(reader.read_value<AccountName>());
    group.name_checksum += sum_bytes(ByteView(group.names).subspan(offset));
    group.balances.emplace_back();
    group.has_new_names = true;
    group.has_new_balances = true;
  }
}

void AccountImage::add_to_balance(AccountId id, int64_t amount_minor) {
  Group& group = groups_[id / group_account_count];
  group.has_new_balances = true;
  group.balances[id % group_account_count].add_difference(amount_minor, 1);
  group.balance_checksum += sum_words(amount_minor, 1);
}

void AccountImage::write_group(const PieceStore& pieces, Group& group) {
  if (std::exchange(group.has_new_names, false)) {
    require_intact(sum_bytes(group.names) == group.name_checksum, "the snapshot's list of accounts");
    group.descriptor.names = pieces.write_piece(group.names);
    if (group.balances.size() == group_account_count) group.names = Bytes();
  }
  if (std::exchange(group.has_new_balances, false)) {
    Bytes encoded;
    uint64_t checksum = 0;
    for (const AccountBalance& balance : group.balances) {
      append_varint(encode_zigzag(balance.balance_minor), encoded);
      append_varint(balance.sequence, encoded);
      checksum += sum_words(balance.balance_minor, balance.sequence);
    }
    require_intact(checksum == group.balance_checksum, "the snapshot's list of balances");
    group.descriptor.balances = pieces.write_piece(encoded);
  }
}

}  // namespace lemark
