#include "tools/payments/message_matcher.h"

#include <gtest/gtest.h>
#include <sqlite3.h>

#include "crypto/random_text.h"
#include "testing/test_genesis.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// In thousands of SQLite's virtual machine instructions, which do not depend on the machine's speed.
int64_t sql_step_count = 0;

int install_step_counter(sqlite3* database, char** /*error*/, const sqlite3_api_routines* /*routines*/) {
  sqlite3_progress_handler(
      database, 1000,
      [](void*) {
        ++sql_step_count;
        return 0;
      },
      nullptr);
  return SQLITE_OK;
}

// Returns the sql_step_count of a flagged message that follows an unflagged one. Their transactions have the
// same instruction_key and distinct values, except for the optional recurring payment, which has an InstrId.
int64_t count_flagged_message_steps(bool has_recurring_payment) {
  constexpr int64_t transaction_count = 2000;
  const auto directory = std::filesystem::path(testing::TempDir()) / ("lemark-" + generate_random_hex(16));
  const Configuration genesis = make_test_genesis(1, 2);
  {
    Client client(std::make_shared<ClientContext>(ConfigurationHistory(genesis)), "bank01",
                  make_test_key("bank01"));
    SentMessages messages([&] { return std::filesystem::path(directory); }, genesis, "bank01", 60s);
    const SentMessages::Connection connection = messages.acquire_connection();
    const RecoveryGuard recovery_guard(client, messages, *connection);
    MessageLog log(client, messages, *connection, recovery_guard);
    for (const int64_t month : {1, 2}) {
      MessageMatcher matcher(messages, *connection, log);
      for (int64_t index = 0; index < transaction_count; ++index) {
        const bool is_recurring = has_recurring_payment && index == 0;
        PaymentInstruction instruction;
        instruction.transfer.reference = fmt::format("payment-{}-{}", month, index);
        instruction.transfer.created_at = 1;
        instruction.identifiers.resend_flag = month == 1 ? ResendFlag::none : ResendFlag::possible_duplicate;
        matcher.stage_transaction(instruction,
                                  {.value_key = is_recurring ? 1 : month * transaction_count + index,
                                   .date_key = month,
                                   .instruction_key = is_recurring ? 1 + month : 1,
                                   .message_key = month,
                                   .has_instruction_id = is_recurring,
                                   .creditor_key = 1},
                                  true);
      }
      sql_step_count = 0;
      matcher.bind_transactions();
    }
  }
  std::filesystem::remove_all(directory);
  return sql_step_count;
}

TEST(MessageMatcherTest, RecurringPaymentDoesNotMakeAFlaggedMessageQuadratic) {
  ASSERT_EQ(sqlite3_auto_extension(reinterpret_cast<void (*)()>(install_step_counter)), SQLITE_OK);
  const int64_t control_step_count = count_flagged_message_steps(false);
  EXPECT_LT(count_flagged_message_steps(true), 2 * control_step_count);
  sqlite3_reset_auto_extension();
}

}  // namespace
}  // namespace lemark
