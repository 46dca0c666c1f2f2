#include "tools/bench/recorder.h"

namespace lemark {
namespace {

Json describe_answer(const Error& error) { return {{"error", error.what()}}; }

Json describe_answer(const BalanceAnswer& answer) {
  return {{"balance_minor", answer.balance_minor},
          {"sequence", answer.sequence},
          {"commit_index", answer.commit_index}};
}

Json describe_answer(const TransferAnswer& answer) {
  Json description = {{"status", format_status(answer.status)}};
  if (answer.id) description["transaction_id"] = format_transaction_id(*answer.id);
  if (answer.receipt) {
    const VerifiedRange& range = answer.receipt->get_range();
    const Checkpoint& checkpoint = range.receipts.certificate->checkpoint;
    description.update(describe_leaf(*range.configuration, answer.receipt->get_leaf()));
    description["tree_size"] = checkpoint.get_tree_size();
    description["root"] = to_base64(checkpoint.root);
  }
  return description;
}

}  // namespace

Recorder::Recorder(const std::filesystem::path& path) : path_(path), file_(path) { flush_file(); }

Callback<TransferAnswer> Recorder::record_transfer(std::string_view member, const TransferRequest& transfer,
                                                   Callback<TransferAnswer> callback) {
  Json request = {{"type", format_operation(transfer.operation)},
                  {"member", member},
                  {"reference", transfer.reference},
                  {"created_at", format_timestamp(transfer.created_at)},
                  {"currency", transfer.currency}};
  if (transfer.operation == Operation::transfer) {
    request["debtor_account"] = transfer.debtor_account;
    request["creditor_account"] = transfer.creditor_account;
    request["amount_minor"] = transfer.amount_minor;
    request["payload_base64"] = to_base64(to_byte_view(transfer.payload));
  } else {
    request["account"] = transfer.debtor_account;
  }
  return record_request(std::move(request), std::move(callback));
}

Callback<TransferAnswer> Recorder::record_status(std::string_view member, const StatusQuery& query,
                                                 Callback<TransferAnswer> callback) {
  Json request = {{"type", query.include_receipt ? "receipt" : "status"}, {"member", member}};
  if (const auto* key = std::get_if<ReferenceKey>(&query.key)) {
    request["reference"] = key->reference;
    if (key->created_at) request["created_at"] = format_timestamp(*key->created_at);
  } else {
    request["transaction_id"] = format_transaction_id(std::get<EntryId>(query.key));
  }
  return record_request(std::move(request), std::move(callback));
}

Callback<BalanceAnswer> Recorder::record_balance(std::string_view member, const BalanceQuery& query,
                                                 Callback<BalanceAnswer> callback) {
  return record_request(
      {{"type", "balance"}, {"member", member}, {"account", query.account}, {"currency", query.currency}},
      std::move(callback));
}

void Recorder::record_pending(std::string_view member, std::string_view reference, EntryId id) {
  write_line({{"type", "pending"},
              {"member", member},
              {"reference", reference},
              {"transaction_id", format_transaction_id(id)},
              {"at_ms", get_offset_ms()}});
}

void Recorder::flush_file() {
  const std::lock_guard lock(mutex_);
  if (!file_.flush()) throw_error(ErrorCode::io_failure, "cannot write the record file {}", path_.string());
}

template <typename Answer>
Callback<Answer> Recorder::record_request(Json request, Callback<Answer> callback) {
  request["at_ms"] = get_offset_ms();
  return [this, line = std::move(request), callback = std::move(callback)](Result<Answer> result) mutable {
    line["answered_at_ms"] = get_offset_ms();
    line["answer"] = std::visit([](const auto& value) { return describe_answer(value); }, result);
    write_line(line);
    callback(std::move(result));
  };
}

double Recorder::get_offset_ms() const {
  return std::chrono::duration<double, std::milli>(Clock::now() - start_time_).count();
}

void Recorder::write_line(const Json& line) {
  const std::string text = line.dump(-1, ' ', false, Json::error_handler_t::replace);
  const std::lock_guard lock(mutex_);
  file_ << text << '\n';
}

}  // namespace lemark
