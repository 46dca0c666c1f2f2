#pragma once

// The rules of docs/execution.md on the queue.

#include <deque>
#include <functional>
#include <map>

#include "execution_model/keyed_leaf.h"

namespace lemark {

__extension__ using WideInteger = __int128;

struct ModelAccount {
  int64_t balance_minor = 0;
  uint64_t sequence = 0;
};

// An account with what the configuration says about it.
struct AccountTerms {
  ModelAccount* account = nullptr;
  uint64_t debit_cap_minor = 0;
  bool is_blocked = false;
};

// Tests lower them.
struct QueueLimits {
  size_t open_payment_count = 131'072;
  size_t step_count = 64;
  size_t candidate_count = 1024;
  // Otherwise a step skips each queue that has lacked funds, until it changes, a credit arrives or the
  // configuration changes. That is as fast as the ledger, but could miss the same payment.
  bool examines_every_queue = true;
};

class QueueModel {
 public:
  // The account exists.
  using AccountReader = std::function<AccountTerms(std::string_view name, std::string_view currency)>;

  explicit QueueModel(QueueLimits limits) : limits_(limits) {}
  // Takes any table piece of a snapshot.
  void restore_piece(ByteView piece);

  bool is_empty() const { return payments_.empty(); }
  // True if `leaf` states that it ends an open payment.
  bool is_final_leaf(const Leaf& leaf) const;
  bool is_behind_queue(const TransferFields& fields, Priority priority) const;
  Outcome open_payment(const KeyedLeaf& leaf);
  ExecutionResult execute_command(const KeyedLeaf& leaf);
  // Call these for each settled transfer that the scheduler has not made, and each new configuration.
  void record_credit(std::string_view account, std::string_view currency);
  void record_configuration();
  bool has_payments(std::string_view member) const;
  // Returns 0 unless the member is paused.
  uint64_t get_pause_id(std::string_view member) const;
  void pause_member(std::string_view member, uint64_t pause_id);
  // Those with open payments.
  void pause_members(uint64_t pause_id);

  struct FinalLeaf {
    NameKey key{};
    Digest signature_commitment{};
    ExecutionResult result;
    LogIndex opening_index = 0;
  };
  // Changes the accounts, and returns the leaves that the run must have. Without `keeps_pauses`, a pause ends
  // with its last payment.
  std::deque<FinalLeaf> run_scheduler(Timestamp ledger_time, Timestamp clock_time, bool keeps_pauses,
                                      const AccountReader& read_account);
  static NameKey compute_payment_key(const TransferFields& fields);

 private:
  struct Payment {
    NameKey key{};
    LogIndex index = 0;
    LogIndex position = 0;
    Timestamp opened_at = 0;
    Timestamp expires_at = 0;
    uint64_t amount_minor = 0;
    Digest signature_commitment{};
    std::string debtor;
    std::string creditor;
    std::string currency;
    Priority priority = Priority::normal;
    bool is_cancelled = false;
  };
  using Queue = std::map<std::pair<Priority, LogIndex>, const Payment*>;
  struct Member {
    std::map<std::tuple<bool, Timestamp, LogIndex>, const Payment*> by_end;
    std::map<std::pair<std::string, std::string>, Queue> queues;  // By currency and account.
    std::map<LogIndex, const Payment*> unexamined_heads;          // By position.

    void add_head(const Queue& queue);
    void add_all_heads();
  };
  struct Run;

  void add_payment(const Payment& payment);
  Payment remove_payment(NameKey key);
  void end_payment(Run& run, const Payment& payment, Outcome outcome);
  bool try_take_step(Run& run, Member& member);
  static const Payment* find_next_head(const Run& run, Member& member);
  void run_netting_pass(Run& run);
  std::vector<const Payment*> list_candidates(const Run& run) const;
  static std::vector<const Payment*> drop_candidates(const Run& run, std::vector<const Payment*> candidates,
                                                     bool drops_by_amount);

  QueueLimits limits_;
  std::map<NameKey, Payment> payments_;
  std::map<std::string, Member, std::less<>> members_;
  std::map<NameKey, uint64_t> pause_ids_;  // Of the paused members, by the hash of their names.
  uint64_t netting_second_ = 0;
  std::string netting_currency_;
};

}  // namespace lemark
