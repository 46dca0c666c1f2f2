// Generated histories of the queue. The execution model predicts each entry, and this file checks the
// promises that must hold whatever the rules are.

#include <random>

#include "unit/queue/queue_ledgers.h"

namespace lemark {
namespace {

using OutcomeCounts = std::map<std::string, size_t>;

class QueueHistory {
 public:
  QueueHistory(uint64_t seed, OutcomeCounts& counts, FormatVersion version) : random_(seed), counts_(counts) {
    ledgers_.version = version;
  }

  void run_history() {
    for (int step = 0; step < 120; ++step) {
      run_step();
      check_new_leaves();
    }
    ledgers_.clock_time = 0;
    ledgers_.time += 2 * 86'400 * one_second;
    for (size_t count = 0; count < limits_.open_payment_count + 1; ++count) ledgers_.commit_batches({});
    check_new_leaves();
    EXPECT_TRUE(open_payments_.empty());
    EXPECT_EQ(ledgers_.get_ledger().get_scheduler_status().open_payment_count, 0);
  }

 private:
  static constexpr size_t member_count = 4;

  size_t draw_below(size_t limit) { return random_() % limit; }
  bool draw_percent(size_t percent) { return draw_below(100) < percent; }
  std::string draw_member() { return format_member_name(draw_below(member_count)); }
  std::string draw_account() { return draw_member() + (draw_percent(12) ? "/label" : ""); }
  Priority draw_priority() { return static_cast<Priority>(std::min<size_t>(draw_below(6), 2)); }

  TestTransfer draw_request() {
    const std::string reference = fmt::format("request-{}", request_count_++);
    const size_t choice = draw_below(100);
    const std::string currency = draw_percent(75) ? "EUR" : "USD";
    if (choice < 8)
      return make_command(Operation::open_account, reference, draw_member() + "/label", currency, {});
    if (choice < 14) {
      const std::string member = draw_member();
      const uint64_t pause_id = ledgers_.get_ledger().list_committed_payments({member}).pause_id;
      return make_command(Operation::resume_payments, reference, member, "EUR",
                          encode_fields(pause_id - draw_below(2)));
    }
    if (choice < 30 && !open_payments_.empty()) {
      const auto& [digest, fields] =
          *std::next(open_payments_.begin(), static_cast<ptrdiff_t>(draw_below(open_payments_.size())));
      const std::string account = draw_percent(90) ? std::string(fields.debtor_account) : draw_member();
      if (draw_percent(40))
        return make_command(Operation::cancel_payment, reference, account, fields.currency,
                            encode_fields(digest));
      Amendment amendment{digest, draw_priority()};
      if (draw_percent(50)) amendment.expires_at = ledgers_.time + draw_below(30) * one_second - one_second;
      return make_command(Operation::amend_payment, reference, account, fields.currency,
                          encode_fields(amendment));
    }
    TestTransfer transfer = make_transfer(reference, draw_account(), draw_account(), 1 + draw_below(25));
    transfer.currency = currency;
    if (draw_percent(20)) return transfer;
    transfer.condition = {.is_checked = true, .options = PaymentOptions{.priority = draw_priority()}};
    if (draw_percent(80)) transfer.condition.deadline = ledgers_.time + draw_below(40) * one_second;
    return transfer;
  }

  std::vector<SharedBatch> draw_batches() {
    std::vector<SharedBatch> batches;
    for (size_t count = draw_below(6); count > 0; --count) {
      if (sent_payments_.empty() || draw_percent(90)) {
        TestTransfer request = draw_request();
        request.created_at = ledgers_.time;
        if (request.condition.options) sent_payments_.push_back(request);
        batches.push_back(make_owner_batch({request}));
        continue;
      }
      TestTransfer retry = sent_payments_[draw_below(sent_payments_.size())];
      if (draw_percent(50)) retry.created_at = ledgers_.time;
      batches.push_back(make_owner_batch({retry}));
    }
    return batches;
  }

  void run_step() {
    ledgers_.time += draw_percent(50) ? 0 : draw_below(1500) * 1000;
    const bool has_version_5 = ledgers_.version >= format_version_5;
    if (has_version_5)
      ledgers_.clock_time = draw_percent(70) ? 0 : ledgers_.time + draw_below(30) * one_second;
    const size_t choice = draw_below(100);
    if (choice < 4) return ledgers_.restart_follower();
    if (choice < 6) return ledgers_.recover_ledger();
    if (choice < 10) {
      return ledgers_.change_configuration([&](Configuration& configuration) {
        for (MemberRecord& member : configuration.members) {
          const bool stays_suspended = has_version_5 && member.is_suspended &&
                                       ledgers_.get_ledger().count_open_payments(member.name) > 0;
          member.is_suspended = draw_percent(8) || stays_suspended;
          for (DebitCap& cap : member.debit_caps) cap.amount_minor = draw_below(20);
        }
      });
    }
    if (choice < 20) return ledgers_.roll_back_frame(draw_batches(), [this] { check_lists(); });
    ledgers_.commit_batches(draw_batches(), draw_percent(70));
  }

  void check_lists() {
    size_t listed_count = 0;
    for (size_t index = 0; index < member_count; ++index) {
      const OpenPaymentsQuery query{format_member_name(index), draw_below(2) * draw_below(300),
                                    static_cast<uint32_t>(1 + draw_below(12))};
      const OpenPaymentsAnswer expected = ledgers_.get_follower().list_committed_payments(query);
      const OpenPaymentsAnswer answer = ledgers_.get_ledger().list_committed_payments(query);
      EXPECT_EQ(std::tie(answer.payments, answer.has_more, answer.pause_id),
                std::tie(expected.payments, expected.has_more, expected.pause_id));
      for (const ListedPayment& payment :
           ledgers_.get_ledger().list_committed_payments({query.member}).payments) {
        ++listed_count;
        EXPECT_TRUE(open_payments_.contains(compute_transfer_digest(payment.get_fields())));
        EXPECT_EQ(ledgers_.get_ledger().find_committed_payment_state(payment.get_fields()), payment.state);
      }
    }
    EXPECT_EQ(listed_count, open_payments_.size());
  }

  void check_new_leaves() {
    for (const std::vector<Leaf>& leaves = ledgers_.get_leaves(); checked_count_ < leaves.size();
         ++checked_count_) {
      const Leaf& leaf = leaves[checked_count_];
      const auto* body = std::get_if<TransferBody>(&leaf.body);
      if (body == nullptr || body->fields.operation != Operation::transfer) continue;
      const Digest digest = compute_transfer_digest(body->fields);
      const bool was_open = open_payments_.erase(digest) == 1;
      EXPECT_TRUE(was_open ? !is_opening_event(leaf) : used_references_.insert(body->fields.reference).second)
          << "index " << leaf.id.index;
      if (is_opening_event(leaf)) open_payments_[digest] = body->fields;
      ++counts_[fmt::format("{} {}", was_open ? "later" : "at once", describe_outcome(body->result.outcome))];
      if (!is_settled_transfer(leaf)) continue;
      const auto amount_minor = static_cast<int64_t>(body->fields.amount_minor);
      balances_[{body->fields.debtor_account, body->fields.currency}] -= amount_minor;
      balances_[{body->fields.creditor_account, body->fields.currency}] += amount_minor;
      payers_.emplace(body->fields.debtor_account, body->fields.currency);
    }
    for (const auto& [account, balance_minor] : balances_) {
      const AccountState state =
          ledgers_.get_ledger().find_committed_account(account.first, account.second).value();
      EXPECT_EQ(state.balance_minor, balance_minor);
      // A lowered cap can leave an account below it, which then cannot pay.
      EXPECT_TRUE(!payers_.contains(account) ||
                  balance_minor >= -static_cast<int64_t>(state.debit_cap_minor));
    }
    payers_.clear();
  }

  std::mt19937_64 random_;
  OutcomeCounts& counts_;
  const ExecutionLimits limits_{.open_payment_count = 6 + draw_below(20),
                                .scheduler_step_count = 1 + draw_below(8),
                                .netting_candidate_count = size_t{4} << draw_below(4)};
  QueueLedgers ledgers_{make_queue_genesis(member_count, 8), limits_};
  size_t request_count_ = 0;
  std::vector<TestTransfer> sent_payments_;
  size_t checked_count_ = 0;
  std::map<Digest, TransferFields> open_payments_;
  std::set<std::string_view> used_references_;
  std::map<std::pair<std::string_view, std::string_view>, int64_t> balances_;
  std::set<std::pair<std::string_view, std::string_view>> payers_;  // In the last step.
};

// LEMARK_HISTORY_COUNT selects a longer run.
TEST(GeneratedQueueTest, EachPaymentEndsOnceWithinTheCaps) {
  const char* count_text = std::getenv("LEMARK_HISTORY_COUNT");
  const uint64_t history_count = count_text != nullptr ? std::stoull(count_text) : 60;
  OutcomeCounts counts;
  for (uint64_t seed = 1; seed <= history_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    for (const FormatVersion version : {format_version_4, format_version_5})
      QueueHistory(seed, counts, version).run_history();
  }
  for (const char* name :
       {"at once settled", "at once queued", "at once queue limit reached", "later settled",
        "later cancelled", "later insufficient funds", "later blocked account"}) {
    RecordProperty(name, std::to_string(counts[name]));
    EXPECT_GT(counts[name], 0) << name;
  }
}

}  // namespace
}  // namespace lemark
