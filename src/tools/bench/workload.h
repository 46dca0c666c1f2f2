#pragma once

#include "tools/bench/load_runner.h"

namespace lemark {

// A schedule of requests, with the accounts that they touch.
class Workload {
 public:
  virtual ~Workload() = default;

  // Runs before the clock starts, and gives each tracked account its current state.
  virtual void prepare_accounts(LoadRunner& runner) = 0;
  virtual Duration get_duration() const = 0;
  virtual size_t get_thread_count() const = 0;
  // Sends the part of the schedule that belongs to one of get_thread_count() threads.
  virtual void send_requests(LoadRunner& runner, size_t thread_index) = 0;
  virtual const AccountList& get_accounts() const = 0;
};

// Transfers at a constant rate between new accounts, with Zipf-distributed members and accounts.
std::unique_ptr<Workload> create_synthetic_workload(const BenchOptions& options, MemberPool& members);
// The requests of options.workload_path. Throws an Error with the line number if one is malformed.
std::unique_ptr<Workload> load_file_workload(const BenchOptions& options, MemberPool& members);

// Reads every account, and passes `handle_answer` its state, which is all zero if it does not exist.
void read_accounts(std::string_view activity, MemberPool& members, const AccountList& accounts,
                   const std::function<void(size_t account_index, const BalanceAnswer&)>& handle_answer);

// A random prefix that makes the references and the account names of a run new.
std::string generate_run_id();

}  // namespace lemark
