#include <gtest/gtest.h>

#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

// Calls `check_state` once for each bit of `value`, with only that bit flipped.
template <typename Value>
void flip_each_bit(const Value& value, const std::function<void()>& check_state) {
  // NOLINTNEXTLINE(*-const-cast): a hardware fault ignores const.
  auto* bytes = reinterpret_cast<uint8_t*>(const_cast<Value*>(&value));
  for (size_t bit = 0; bit < 8 * sizeof value; ++bit) {
    SCOPED_TRACE(bit);
    bytes[bit / 8] ^= 1U << bit % 8;
    check_state();
    bytes[bit / 8] ^= 1U << bit % 8;
  }
}

TEST(MemoryCorruptionTest, EveryBitOfAnAccountIsCheckedAtItsUseAndByTheScrub) {
  AccountTable table(7);
  table.apply_configuration(make_genesis(3, 1000, 100));
  const Movement movement{table.find_account("bank01", "EUR"), table.find_account("bank02", "EUR"), 5};
  table.apply_movement(movement);
  table.commit_movement(movement);
  const auto expect_detection = [&] {
    EXPECT_THROW(table.find_account("bank02", "EUR"), MemoryCorruption);
    EXPECT_THROW(table.scrub_memory(0), MemoryCorruption);
  };
  const auto flip_fields = [&](const auto&... fields) { (flip_each_bit(fields, expect_detection), ...); };
  const Account& account = table.get_account(movement.creditor);
  flip_fields(account.current, account.committed, account.debit_cap_minor, account.checksum,
              account.owner_index, account.name_size, account.currency, account.name[5]);
  flip_each_bit(account.committed.sequence, [&] {
    table.apply_movement(movement);
    expect_detection();
    table.revert_movement(movement);
  });
  table.scrub_memory(0);
}

TEST(MemoryCorruptionTest, ScrubReachesEveryAccountInBoundedSteps) {
  AccountTable table(7);
  for (size_t id = 0; id <= 2 * ScrubRange::max_size; ++id)
    table.add_account(fmt::format("bank01/{}", id), "EUR");
  for (const size_t id :
       {size_t{0}, ScrubRange::max_size - 1, ScrubRange::max_size, 2 * ScrubRange::max_size}) {
    const auto scrub_table = [&] {
      for (uint64_t step_number = 10; step_number < 13; ++step_number) table.scrub_memory(step_number);
    };
    flip_each_bit(table.get_account(id).name[0], [&] { EXPECT_THROW(scrub_table(), MemoryCorruption); });
  }
}

TEST(MemoryCorruptionTest, EveryBitOfAReferenceRecordIsChecked) {
  ReferenceTable table(7);
  const ReferenceRecord record{compute_identity_key("bank01", "a"), 1, 2, 3};
  const uint64_t hash = table.hash_key(record.key);
  table.store_record(hash, record);
  flip_each_bit(table.get_records()[0], [&] {
    EXPECT_THROW(table.find_record(hash, record.key), MemoryCorruption);
    EXPECT_THROW(table.store_record(hash, record), MemoryCorruption);
    EXPECT_THROW(table.scrub_memory(0), MemoryCorruption);
  });
  EXPECT_EQ(*table.find_record(hash, record.key), record);
}

TEST(MemoryCorruptionTest, CorruptDebitCapOfTheConfigurationIsNotAnswered) {
  const Ledger ledger(make_genesis(3, 1000, 100), 7);
  const DebitCap& cap = ledger.get_configuration()->find_member("bank01")->debit_caps.front();
  flip_each_bit(cap.amount_minor, [&] {
    EXPECT_THROW(ledger.find_committed_account("bank01", cap.currency), MemoryCorruption);
    EXPECT_THROW(ledger.scrub_memory(0), MemoryCorruption);
  });
}

TEST(MemoryCorruptionTest, InputOfASnapshotIsChecked) {
  Ledger ledger(make_genesis(3, 1000, 100), 7);
  ledger.execute_frame({.term = 1,
                        .ledger_time = test_time,
                        .control_entries = std::array{ControlEntry{EntryKind::snapshot, {}}},
                        .batches = std::array{make_test_batch("bank01", {{.reference = "a"}})},
                        .ends_with_checkpoint = true});
  ledger.commit_through(ledger.get_tree().get_size() - 1);
  const LedgerDelta delta = ledger.take_deltas().at(0);
  const auto expect_detection = [&] { EXPECT_THROW(delta.verify_checksums(), MemoryCorruption); };
  flip_each_bit(delta.movements.at(0).at(0), expect_detection);
  flip_each_bit(delta.opened_accounts.back(), expect_detection);
  flip_each_bit(delta.tables.references->get_records()[0], expect_detection);
  delta.verify_checksums();
}

}  // namespace
}  // namespace lemark
