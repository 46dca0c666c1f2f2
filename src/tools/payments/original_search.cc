#include "tools/payments/original_search.h"

namespace lemark {
namespace {

// Of an account with more transfers, only those among the ledger's last max_recent_entry_count are read.
constexpr uint64_t max_account_transfer_count = 200'000;
constexpr uint64_t max_recent_entry_count = 500'000;
constexpr size_t max_candidate_count = 20'000;

}  // namespace

void OriginalSearch::find_original(std::shared_ptr<const PaymentInstruction> instruction,
                                   Callback<Answer> callback) {
  const std::lock_guard lock(mutex_);
  requests_.push_back({std::move(instruction), std::move(callback)});
  serve_requests();
}

template <typename Value>
Callback<Value> OriginalSearch::track_read(std::function<void(const Value&)> handle_value) {
  ++running_read_count_;
  return [self = shared_from_this(), handle_value = std::move(handle_value)](const Result<Value>& result) {
    const std::lock_guard lock(self->mutex_);
    if (const auto* error = std::get_if<Error>(&result)) {
      self->error_ = *error;
    } else {
      handle_value(std::get<Value>(result));
    }
    --self->running_read_count_;
    self->serve_requests();
  };
}

void OriginalSearch::read_account(const TransferRequest& transfer, Account& account) {
  WatchQuery query{.member = client_.get_name(),
                   .account = transfer.debtor_account,
                   .currency = transfer.currency,
                   .is_settled_only = true};
  client_.get_balance_async(
      {query.account, query.currency},
      track_read<BalanceAnswer>([this, query, &account](const BalanceAnswer& balance) mutable {
        account.is_complete =
            balance.sequence <= max_account_transfer_count || balance.commit_index <= max_recent_entry_count;
        if (!account.is_complete) {
          query.cursor = CursorCodec(*client_.get_context().get_configurations())
                             .encode_index(balance.commit_index - max_recent_entry_count);
        }
        read_feed(query, account);
      }));
}

void OriginalSearch::read_feed(const WatchQuery& query, Account& account) {
  client_.read_transfers_async(
      query, track_read<TransferPage>([this, next_query = query, &account](const TransferPage& page) mutable {
        for (const Receipt& receipt : page.receipts) {
          const TransferFields fields = receipt.get_transfer().fields;
          if (fields.debtor_account != next_query.account) continue;
          account.candidates[{fields.amount_minor, std::string(fields.creditor_account)}]
              .unread_indexes.push_back(receipt.get_index());
        }
        next_query.cursor = page.next_cursor;
        if (!page.is_at_end) read_feed(next_query, account);
      }));
}

void OriginalSearch::read_payloads(Candidates& candidates) {
  for (const LogIndex index : std::exchange(candidates.unread_indexes, {})) {
    payloads_->read_payload(
        index, track_read<SignedTransfer>([&candidates](const SignedTransfer& transfer) {
          if (const auto identity = find_payment_identity(to_string_view(transfer.payload)))
            candidates.by_value_hash.insert({identity->value_hash, {*identity, transfer.receipt}});
        }));
  }
}

std::optional<Result<OriginalSearch::Answer>> OriginalSearch::try_answer(
    const PaymentInstruction& instruction) {
  if (error_) return *error_;
  const TransferRequest& transfer = instruction.transfer;
  const auto [position, is_new] = accounts_.try_emplace(transfer.currency);
  Account& account = position->second;
  if (is_new) {
    read_account(transfer, account);
    return std::nullopt;
  }
  Candidates& candidates = account.candidates[{transfer.amount_minor, transfer.creditor_account}];
  if (candidates.unread_indexes.size() > max_candidate_count) return Answer{PaymentMatch::uncertain};
  if (!candidates.unread_indexes.empty()) {
    read_payloads(candidates);
    return std::nullopt;
  }
  const std::optional<PaymentIdentity> identity = find_payment_identity(transfer.payload);
  if (!identity) return Answer{PaymentMatch::uncertain};
  Answer answer{account.is_complete ? PaymentMatch::different : PaymentMatch::uncertain};
  for (auto [entry, end] = candidates.by_value_hash.equal_range(identity->value_hash);
       entry != end && answer.match != PaymentMatch::same; ++entry) {
    const auto& [candidate_identity, receipt] = entry->second;
    const PaymentMatch match = compare_payments(*identity, candidate_identity);
    if (match == PaymentMatch::different) continue;
    const std::string_view reference = receipt.get_transfer().fields.reference;
    const bool is_available = match == PaymentMatch::same
                                  ? claims_->claim_reference(instruction, reference)
                                  : !claims_->is_claimed_by_other(instruction, reference);
    if (is_available) answer = {match, receipt};
  }
  return answer;
}

void OriginalSearch::serve_requests() {
  if (std::exchange(is_serving_, true)) return;
  while (running_read_count_ == 0 && !requests_.empty()) {
    std::optional<Result<Answer>> result = try_answer(*requests_.front().instruction);
    if (!result) continue;
    const Request request = std::move(requests_.front());
    requests_.pop_front();
    request.callback(std::move(*result));
  }
  is_serving_ = false;
}

}  // namespace lemark
