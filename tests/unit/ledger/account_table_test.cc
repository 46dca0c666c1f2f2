#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "unit/ledger/test_transfers.h"

namespace lemark {
namespace {

// A scan of the accounts would end the process at the inaccessible page.
TEST(AccountTableTest, GovernanceChangeVisitsNoCustomerAccount) {
  Configuration configuration = make_genesis(3, 1000, 100);
  AccountTable table(7);
  table.apply_configuration(configuration);
  for (int number = 0; number < 4000; ++number) table.add_account(fmt::format("bank01/{}", number), "EUR");
  const Account& account = table.get_account(table.find_account("bank01/1500", "EUR"));
  const auto page_bytes = static_cast<uintptr_t>(sysconf(_SC_PAGESIZE));
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  auto* page = reinterpret_cast<void*>(reinterpret_cast<uintptr_t>(&account) / page_bytes * page_bytes);

  for (const bool is_suspended : {true, false}) {
    configuration.members.front().is_suspended = is_suspended;
    ++configuration.members.front().debit_caps.front().amount_minor;
    ASSERT_EQ(mprotect(page, page_bytes, PROT_NONE), 0);
    table.apply_configuration(configuration);
    ASSERT_EQ(mprotect(page, page_bytes, PROT_READ | PROT_WRITE), 0);
    EXPECT_EQ(table.is_blocked(account), is_suspended);
  }
}

}  // namespace
}  // namespace lemark
