// The scheduler's processor time must follow its entries, and not the number of queues that keep waiting.

#include <ctime>

#include "unit/queue/queue_ledgers.h"

namespace lemark {
namespace {

std::chrono::nanoseconds measure_processor_time(const std::function<void()>& run) {
  const auto read_clock = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  const auto start_time = read_clock();
  run();
  return read_clock() - start_time;
}

TestTransfer make_queued_payment(size_t number, std::string debtor, Timestamp lifetime) {
  TestTransfer transfer = make_transfer(std::to_string(number), std::move(debtor), "bank02", 100);
  transfer.condition = {.is_checked = true, .deadline = test_time + lifetime, .options = PaymentOptions{}};
  return transfer;
}

FrameOutput execute_batches(Ledger& ledger, const std::vector<SharedBatch>& batches,
                            Timestamp time = test_time) {
  return ledger.execute_frame({.term = 1,
                               .ledger_time = time,
                               .batches = batches,
                               .ends_with_checkpoint = true,
                               .salt_key = SaltKey{},
                               .version = max_format_version});
}

// Of 5,000 payments of one member, while `idle_member_count` others have one that waits.
std::chrono::nanoseconds measure_expiry_time(size_t idle_member_count) {
  constexpr size_t payment_count = 5000;
  Ledger ledger(make_queue_genesis(2002, 0), 1);
  std::vector<SharedBatch> batches;
  for (size_t index = 0; index < idle_member_count; ++index)
    batches.push_back(
        make_owner_batch({make_queued_payment(0, format_member_name(index + 2), 3600 * one_second)}));
  for (size_t first = 0; first < payment_count; first += 1000) {
    std::vector<TestTransfer> payments;
    for (size_t number = first; number < first + 1000; ++number)
      payments.push_back(make_queued_payment(number, "bank01", one_second));
    batches.push_back(make_owner_batch(payments));
  }
  execute_batches(ledger, batches);
  execute_batches(ledger, {}, test_time + 2 * one_second);
  EXPECT_GT(ledger.get_scheduler_status().open_payment_count, idle_member_count + payment_count / 2);
  return measure_processor_time([&] {
    while (ledger.get_scheduler_status().open_payment_count > idle_member_count)
      execute_batches(ledger, {}, test_time + 2 * one_second);
  });
}

TEST(SchedulerCostTest, RoundsSkipMembersThatCanTakeNoStep) {
  EXPECT_LT(measure_expiry_time(2000), 10 * measure_expiry_time(0));
}

// Each opens 500 accounts, and a payment in each.
std::vector<SharedBatch> make_many_queue_batches() {
  std::vector<SharedBatch> batches;
  for (size_t first = 0; first < 20'000; first += 500) {
    std::vector<TestTransfer> requests;
    for (size_t number = first; number < first + 500; ++number) {
      const std::string account = fmt::format("bank01/{}", number);
      requests.push_back(make_account_operation(Operation::open_account, account, account));
      requests.push_back(make_queued_payment(number, account, 3600 * one_second));
    }
    batches.push_back(make_owner_batch(requests));
  }
  return batches;
}

TEST(SchedulerCostTest, AuditModelExaminesNoUnaffectedQueue) {
  const Configuration genesis = make_queue_genesis(2, 0);
  Ledger ledger(genesis, 1);
  ExecutionModel model(genesis, {}, {.examines_every_queue = false});
  const auto check_frame = [&](const std::vector<SharedBatch>& batches) {
    const FrameOutput output = execute_batches(ledger, batches);
    std::vector<SignedItem> items = list_signed_items(0, batches, output.results);
    items.resize(output.entry_count);
    for (size_t offset = 0; offset < items.size(); ++offset)
      model.check_leaf(
          KeyedLeaf(parse_leaf(output.leaves.get_leaf(offset)), max_format_version, items[offset]));
  };
  const std::vector<SharedBatch> batches = make_many_queue_batches();
  const auto opening_time = measure_processor_time([&] { check_frame(batches); });
  const auto idle_time = measure_processor_time([&] {
    for (int count = 0; count < 100; ++count) check_frame({});
  });
  EXPECT_LT(idle_time, opening_time);
}

TEST(SchedulerCostTest, RollbackExaminesNoUnaffectedQueue) {
  Ledger ledger(make_queue_genesis(2, 0), 1);
  const std::vector<SharedBatch> batches = make_many_queue_batches();
  const auto opening_time = measure_processor_time([&] { execute_batches(ledger, batches); });
  ASSERT_EQ(ledger.get_scheduler_status().open_payment_count, 20'000);
  const auto rollback_time = measure_processor_time([&] {
    for (int count = 0; count < 100; ++count)
      ledger.roll_back_to(execute_batches(ledger, {}).first_index - 1);
  });
  EXPECT_LT(rollback_time, opening_time);
}

}  // namespace
}  // namespace lemark
