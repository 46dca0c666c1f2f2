#pragma once

// The list of a member's accounts. The ledger numbers all accounts in the order of their creation, and never
// removes one. That number is an account's position.

#include "api/requests.h"

namespace lemark {

constexpr uint32_t max_listed_account_count = 1024;

struct AccountsQuery {
  std::string member;
  uint64_t first_position = 0;
  uint32_t max_count = max_listed_account_count;
  LogIndex min_commit_index = 0;
};

struct ListedAccount {
  uint64_t position = 0;
  std::string name;
  std::string currency;

  bool operator==(const ListedAccount&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.position, self.name, self.currency); }
};

struct AccountsAnswer {
  // Every account of the member from first_position to before next_position. It can be empty with has_more.
  std::vector<ListedAccount> accounts;
  uint64_t next_position = 0;
  bool has_more = false;
  LogIndex commit_index = 0;
};

}  // namespace lemark
