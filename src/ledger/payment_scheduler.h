#pragma once

#include "ledger/frame_state.h"
#include "ledger/ledger_time.h"
#include "ledger/netting.h"
#include "ledger/prepared_transfers.h"

namespace lemark {

class ConfigurationHistory;

// Opens the payments that must wait, and ends them (docs/execution.md, "The queue"). One instance serves one
// frame. Its entries depend only on the replicated state and the frame's times, so no leader can select them.
class PaymentScheduler {
 public:
  PaymentScheduler(FrameState& state, const AccountTable& accounts, LedgerTables& tables,
                   std::vector<MemberQueue>& replaced_queues, FinalityState& finality, Term term,
                   Timestamp ledger_time)
      : state_(state),
        accounts_(accounts),
        tables_(tables),
        replaced_queues_(replaced_queues),
        finality_(finality),
        term_(term),
        ledger_time_(ledger_time) {}

  // Executes a transfer with options, as the entry that `state` has been given.
  ExecutionResult enter_payment(const PreparedTransfer& transfer);
  // Executes a resume_payments.
  ExecutionResult resume_member(const OperationFields& command);
  // Call it once the accounts have the configuration `next`.
  void apply_configuration(const Configuration& previous, const Configuration& next,
                           Timestamp retention_horizon);
  // For a disaster recovery, which may have lost cancellations. From format version 5 on, it allows for lost
  // openings too.
  void pause_members(const Configuration& configuration);

  struct Run {
    std::vector<SharedBytes> entries;  // As in FrameContent::scheduled_entries.
    bool has_backlog = false;          // Another run at the same ledger time may have entries.
  };
  // Call it directly before a checkpoint. `first_index` is that of the first entry of the run, and
  // `clock_time` that of the TimeReport.
  Run run_scheduler(LogIndex first_index, const SaltKey& salt_key, Timestamp clock_time,
                    const ConfigurationHistory& history) &&;

 private:
  bool has_version_5_recovery() const { return finality_.max_lost_created_at != 0; }
  void pause_member(std::string_view member, uint64_t pause_id);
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
  std::vector<MemberQueue>& replaced_queues_;
  FinalityState& finality_;
  const Term term_;
  const Timestamp ledger_time_;
  Timestamp clock_time_ = 0;
  LogIndex first_index_ = 0;
  SaltKey salt_key_{};
  const ConfigurationHistory* history_ = nullptr;
  Run run_;
};

// The views point into `payment`.
TransferFields get_transfer_fields(const OpenPayment& payment);

}  // namespace lemark
