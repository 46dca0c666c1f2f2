#pragma once

#include "ledger/frame_state.h"
#include "ledger/netting.h"
#include "ledger/prepared_transfers.h"

namespace lemark {

// Opens the payments that must wait, and ends them (docs/execution.md, "The queue"). One instance serves one
// frame. Its entries depend only on the replicated state and the ledger time, so no leader can select them.
class PaymentScheduler {
 public:
  PaymentScheduler(FrameState& state, const AccountTable& accounts, LedgerTables& tables,
                   Timestamp ledger_time)
      : state_(state), accounts_(accounts), tables_(tables), ledger_time_(ledger_time) {}

  // Executes a transfer with options, as the entry that `state` has been given.
  ExecutionResult enter_payment(const PreparedTransfer& transfer);
  // Executes a resume_payments.
  ExecutionResult resume_member(const OperationFields& command);
  // Call it once the accounts have the configuration `next`.
  void apply_configuration(const Configuration& previous, const Configuration& next);
  // For a disaster recovery, which may have lost cancellations.
  void pause_members(uint64_t pause_id);

  struct Run {
    std::vector<SharedBytes> entries;  // As in FrameContent::scheduled_entries.
    bool has_backlog = false;          // Another run at the same ledger time may have entries.
  };
  // Call it directly before a checkpoint. `first_index` is that of the first entry of the run.
  Run run_scheduler(LogIndex first_index, const SaltKey& salt_key) &&;

 private:
  bool is_paused(std::string_view member) const;
  bool is_blocked(AccountId account) const { return accounts_.is_blocked(accounts_.get_account(account)); }
  // Returns false if the member has no payment that can end.
  bool try_take_step(std::string_view member);
  // `payment` has its funds, or a blocked party.
  ExecutionResult settle_payment(const OpenPayment& payment);
  void run_netting_pass();
  std::vector<NettingAccount> collect_candidates(const std::string& currency) const;
  // `payment` is a copy, since its record is erased.
  void end_payment(OpenPayment payment, const ExecutionResult& result);

  FrameState& state_;
  const AccountTable& accounts_;
  LedgerTables& tables_;
  OpenPaymentTable& payments_ = tables_.resident.get_table<OpenPayment>();
  ResidentTable<MemberQueue>& member_queues_ = tables_.resident.get_table<MemberQueue>();
  const Timestamp ledger_time_;
  LogIndex first_index_ = 0;
  SaltKey salt_key_{};
  Run run_;
};

// The views point into `payment`.
TransferFields get_transfer_fields(const OpenPayment& payment);

}  // namespace lemark
