#pragma once

// A direct definition of the execution rules, and a generator of workloads to compare it with Ledger.

#include <fmt/format.h>

#include <map>
#include <random>

#include "unit/ledger/test_transfers.h"

namespace lemark {

// A value type: a copy is a rollback point. It supports neither suspension nor balances near overflow.
struct NaiveLedger {
  using NamePair = std::pair<std::string, std::string>;
  struct Reference {
    LogIndex first_index = 0;
    Timestamp latest_created_at = 0;
    std::map<Digest, LogIndex> index_by_digest;
  };

  explicit NaiveLedger(const Configuration& configuration) : genesis(&configuration) {
    for (const MemberRecord& member : configuration.members) {
      for (const DebitCap& cap : member.debit_caps) {
        accounts[{member.name, cap.currency}].debit_cap_minor = cap.amount_minor;
      }
    }
  }

  std::vector<TransferResult> execute_frame(const FrameInput& input) {
    last_index += input.control_entries.size();
    std::vector<TransferResult> results;
    for (const SharedBatch& batch : input.batches) {
      const bool is_authorized = genesis->find_member(batch->member)->public_key == batch->public_key;
      for (const BatchItem& item : batch->items) {
        results.push_back(is_authorized ? execute_item(item, input.ledger_time)
                                        : TransferResult{Disposition::unauthorized});
      }
    }
    if (input.ends_with_checkpoint) ++last_index;
    return results;
  }

  TransferResult execute_item(const BatchItem& item, Timestamp time) {
    const TransferFields& fields = item.fields;
    const Timestamp window = genesis->duplicate_window_seconds * one_second;
    if (time > fields.created_at + window) return {Disposition::too_old};
    if (fields.created_at > time + max_clock_skew.count()) return {Disposition::in_future};
    Reference& reference = references[{std::string(fields.member), std::string(fields.reference)}];
    if (time > reference.latest_created_at + window) reference = {last_index + 1};
    const auto [entry, is_new] = reference.index_by_digest.emplace(item.transfer_digest, last_index + 1);
    if (!is_new) return {Disposition::retry, {.detail = static_cast<int64_t>(entry->second)}};
    reference.latest_created_at = std::max(reference.latest_created_at, fields.created_at);
    if (++last_index == reference.first_index) return {Disposition::appended, execute_fields(fields)};
    return {Disposition::appended, {Outcome::duplicate, 0, 0, static_cast<int64_t>(reference.first_index)}};
  }

  ExecutionResult execute_fields(const TransferFields& fields) {
    const NamePair debtor_key(fields.debtor_account, fields.currency);
    const NamePair creditor_key(fields.creditor_account, fields.currency);
    if (debtor_key.first.substr(0, debtor_key.first.find('/')) != fields.member) return {Outcome::forbidden};
    if (genesis->find_currency(fields.currency) == nullptr) return {Outcome::invalid_currency};
    if (fields.operation == Operation::open_account) {
      accounts.try_emplace(debtor_key);
      return {};
    }
    if (fields.operation == Operation::transfer && fields.amount_minor == 0) return {Outcome::zero_amount};
    if (!accounts.contains(debtor_key)) return {Outcome::unknown_account};
    AccountState& debtor = accounts[debtor_key];
    if (fields.operation == Operation::close_statement) {
      return {Outcome::settled, debtor.sequence, 0, debtor.balance_minor};
    }
    if (!accounts.contains(creditor_key)) return {Outcome::unknown_account};
    if (debtor_key == creditor_key) return {Outcome::forbidden};
    const auto amount = static_cast<int64_t>(fields.amount_minor);
    if (debtor.balance_minor - amount < -static_cast<int64_t>(debtor.debit_cap_minor)) {
      return {Outcome::insufficient_funds};
    }
    AccountState& creditor = accounts[creditor_key];
    debtor.balance_minor -= amount;
    creditor.balance_minor += amount;
    return {Outcome::settled, ++debtor.sequence, ++creditor.sequence};
  }

  const Configuration* genesis;
  LogIndex last_index = 0;
  std::map<NamePair, AccountState> accounts;
  std::map<NamePair, Reference> references;
};

// Draws from small domains, so that retries, duplicates, expiry and every rejection are frequent.
class WorkloadGenerator {
 public:
  static constexpr int member_count = 3;
  static constexpr uint64_t window_seconds = 30;

  explicit WorkloadGenerator(uint64_t seed) : random_(seed) {}

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }

  std::vector<SharedBatch> draw_batches(Timestamp time) {
    std::vector<SharedBatch> batches;
    for (uint64_t batch_count = draw_below(4); batch_count > 0; --batch_count) {
      const std::string member = draw_member();
      std::vector<TestTransfer> transfers(1 + draw_below(20));
      for (TestTransfer& transfer : transfers) transfer = draw_transfer(member, time);
      batches.push_back(make_test_batch(member, transfers));
      if (draw_below(20) == 0) batches.push_back(sign_with_key_of(draw_member(), member, transfers[0]));
    }
    return batches;
  }

 private:
  std::string draw_member() { return format_member_name(draw_below(member_count)); }
  std::string draw_account(const std::string& member) {
    return draw_below(2) == 0 ? member : fmt::format("{}/{}", member, draw_below(20));
  }
  TestTransfer draw_transfer(const std::string& member, Timestamp time) {
    std::vector<TestTransfer>& sent = sent_by_member_[member];
    if (!sent.empty() && draw_below(3) == 0) {
      return sent[sent.size() - 1 - draw_below(std::min<size_t>(sent.size(), 200))];
    }
    TestTransfer transfer{Operation::transfer,
                          fmt::format("r{}", draw_below(400)),
                          time + 7 * one_second - draw_below(40) * one_second,
                          draw_account(draw_below(20) == 0 ? draw_member() : member),
                          draw_account(draw_member()),
                          draw_below(40),
                          std::array{"EUR", "EUR", "EUR", "EUR", "USD", "CHF"}[draw_below(6)]};
    if (draw_below(4) == 0) {
      transfer.operation = draw_below(3) == 0 ? Operation::close_statement : Operation::open_account;
      transfer.creditor_account.clear();
      transfer.amount_minor = 0;
    }
    return sent.emplace_back(transfer);
  }

  std::mt19937_64 random_;
  std::map<std::string, std::vector<TestTransfer>> sent_by_member_;
};

}  // namespace lemark
