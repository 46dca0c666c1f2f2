#include "tools/bench/workload.h"

#include "crypto/random_text.h"
#include "tools/bench/parallel_requests.h"

namespace lemark {

void read_accounts(std::string_view activity, MemberPool& members, const AccountList& accounts,
                   const std::function<void(size_t account_index, const BalanceAnswer&)>& handle_answer) {
  run_parallel_requests(
      activity, accounts.size(), read_window_size, [&](size_t index, RequestCompletion complete) {
        const TrackedAccount& account = accounts[index];
        members.read_balance(account.member_index, {account.name, account.currency}, no_replica,
                             [&, index, complete = std::move(complete)](const Result<BalanceAnswer>& result) {
                               const auto* error = std::get_if<Error>(&result);
                               if (error != nullptr && error->get_code() != ErrorCode::not_found) {
                                 return complete(*error);
                               }
                               handle_answer(index, error != nullptr ? BalanceAnswer() : std::get<0>(result));
                               complete(std::nullopt);
                             });
      });
}

std::string generate_run_id() { return generate_random_hex(5); }

}  // namespace lemark
