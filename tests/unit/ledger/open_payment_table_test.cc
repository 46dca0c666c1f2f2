#include "ledger/open_payment_table.h"

#include <gtest/gtest.h>

#include <random>

namespace lemark {
namespace {

std::string get_owner_name(uint64_t key_number) { return key_number % 2 == 0 ? "bank01" : "bank02"; }

OpenPayment create_numbered_payment(uint64_t key_number, LogIndex index) {
  return {.key = {key_number, 1},
          .index = index,
          .position = index,
          .debtor_id = static_cast<AccountId>(key_number % 2),
          .debtor_account = RecordText<max_account_name_bytes>::from_view(get_owner_name(key_number))};
}

TEST(OpenPaymentTableTest, CommittedReadsMatchAModelAcrossCommitsAndRollbacks) {
  constexpr uint64_t key_count = 12;
  using Records = std::map<uint64_t, OpenPayment>;
  using Amounts = std::vector<std::pair<LogIndex, uint64_t>>;
  OpenPaymentTable table(1);
  // The first version is the committed one.
  std::deque<std::pair<Savepoint, Records>> versions{{table.get_savepoint(), {}}};
  std::mt19937_64 random(1);
  for (uint64_t step = 1; step <= 20'000; ++step) {
    const uint64_t key_number = random() % key_count;
    const auto version = versions.begin() + static_cast<ptrdiff_t>(random() % versions.size());
    if (const uint64_t action = random() % 16; action == 0) {
      table.commit_through(version->first);
      versions.erase(versions.begin(), version);
    } else if (action == 1) {
      table.roll_back_to(version->first);
      versions.erase(version + 1, versions.end());
    } else {
      Records records = versions.back().second;
      if (action < 8 && records.erase(key_number) == 1) {
        table.erase_record({key_number, 1});
      } else {
        OpenPayment& payment =
            records.try_emplace(key_number, create_numbered_payment(key_number, step)).first->second;
        payment.amount_minor = step;
        table.store_record(payment);
      }
      versions.emplace_back(table.get_savepoint(), std::move(records));
    }

    const Records& committed = versions.front().second;
    ASSERT_EQ(table.find_committed_record({key_number, 1}).value_or(OpenPayment{}).amount_minor,
              committed.contains(key_number) ? committed.at(key_number).amount_minor : 0);
    const std::string member = get_owner_name(key_number);
    const LogIndex after_index = step - std::min<uint64_t>(step, random() % 200);
    const size_t max_count = 1 + random() % 6;
    Amounts expected;
    for (const auto& [number, payment] : committed) {
      if (payment.get_member() == member && payment.index > after_index)
        expected.emplace_back(payment.index, payment.amount_minor);
    }
    std::ranges::sort(expected);
    expected.resize(std::min(expected.size(), max_count));
    Amounts listed;
    for (const OpenPayment& payment : table.list_committed_records(member, after_index, max_count))
      listed.emplace_back(payment.index, payment.amount_minor);
    ASSERT_EQ(listed, expected) << "step " << step;
  }
}

// With a scan of the changes, these reads take several minutes. Without one, they take milliseconds.
TEST(OpenPaymentTableTest, CommittedReadsDoNotScanUncommittedChanges) {
  OpenPaymentTable table(1);
  table.store_record(create_numbered_payment(0, 1));
  table.commit_through(table.get_savepoint());
  for (uint64_t number = 1; number < 60'000; ++number)
    table.store_record(create_numbered_payment(number, number + 1));
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  for (int read_count = 0; read_count < 100'000; ++read_count) {
    ASSERT_EQ(table.list_committed_records("bank01", 0, 2).size(), 1U);
    ASSERT_TRUE(table.find_committed_record({0, 1}));
    ASSERT_TRUE(std::chrono::steady_clock::now() < deadline) << "after " << read_count << " reads";
  }
}

}  // namespace
}  // namespace lemark
