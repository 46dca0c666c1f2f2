// POST /v1/transfers, with JSON or with a payment file.

#include <spdlog/spdlog.h>

#include <atomic>
#include <sstream>

#include "api/lost_entries.h"
#include "gateway/gateway_call.h"
#include "gateway/transfer_json.h"
#include "payments/executed_transfers.h"
#include "payments/member_directory.h"
#include "payments/payment_import.h"
#include "payments/payment_payload.h"
#include "payments/payment_reader.h"
#include "payments/replay_lookup.h"
#include "payments/status_report.h"
#include "presentation/created_at.h"
#include "presentation/queue_options.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

// An element of an array has its own error if that is permanent, so that the other elements get their
// answers.
struct ItemAnswer {
  TransferAnswer answer;
  std::optional<Error> refusal;
};
using Answers = std::vector<ItemAnswer>;
using Instructions = std::vector<PaymentInstruction>;
using InstructionAnswers = std::vector<InstructionAnswer>;

// Unlike a refused element, a lost one may have been paid.
Json describe_refusal(const Error& error) {
  return {{"status", is_lost_entries_error(error) ? "lost" : "refused"}, {"reason", error.what()}};
}

void submit_transfer(Client& client, GatewayTransfer input, Callback<TransferAnswer> callback,
                     ChainLink link) {
  if (input.has_created_at)
    return client.submit_transfer_async(input.transfer, std::move(callback), std::move(link));
  client.submit_by_reference_async(std::move(input.transfer), std::move(callback), std::move(link));
}

template <typename Answer>
Result<std::vector<Answer>> collect_answers(std::vector<Result<Answer>>& results) {
  std::vector<Answer> answers;
  answers.reserve(results.size());
  for (Result<Answer>& result : results) {
    if (const auto* error = std::get_if<Error>(&result)) {
      return Error(
          error->get_code(),
          fmt::format("{}; transfers of this request may have settled, and repeating it pays none twice",
                      error->what()));
    }
    answers.push_back(std::get<Answer>(std::move(result)));
  }
  return answers;
}

// Calls submit_item(index, callback) for each index below `count`, which must be positive.
// Then calls `callback` with every answer, or with the first error.
template <typename Answer, typename Submit>
void submit_items(const ClientContext& context, size_t count, const Submit& submit_item,
                  Callback<std::vector<Answer>> callback) {
  struct Progress {
    std::vector<Result<Answer>> results;
    std::atomic<size_t> answered_count = 0;
    Callback<std::vector<Answer>> callback;
  };
  const auto progress = std::make_shared<Progress>();
  progress->results.resize(count);
  progress->callback = [&context, history = context.get_configurations(),
                        callback = std::move(callback)](Result<std::vector<Answer>> answers) {
    const auto current_history = context.get_configurations();
    if (current_history == history ||
        get_last_recovery_salt(*current_history) == get_last_recovery_salt(*history))
      return callback(std::move(answers));
    callback(Error(ErrorCode::unavailable,
                   "a disaster recovery may have revoked receipts of this request; repeat it"));
  };
  for (size_t index = 0; index < count; ++index) {
    submit_item(index, [progress, index](Result<Answer> result) {
      progress->results[index] = std::move(result);
      if (++progress->answered_count == progress->results.size()) {
        progress->callback(collect_answers(progress->results));
      }
    });
  }
}

void send_transfers(Client& client, JsonTransfers& input, Callback<Answers> callback) {
  TransferChain chain;
  const auto submit_item = [&](size_t index, Callback<ItemAnswer> item_callback) {
    auto handle_result = [is_array = input.is_array,
                          item_callback = std::move(item_callback)](Result<TransferAnswer> result) {
      const auto* error = std::get_if<Error>(&result);
      if (error == nullptr) return item_callback(ItemAnswer{std::get<TransferAnswer>(std::move(result))});
      if (is_array && (error->get_code() == ErrorCode::invalid_argument || is_lost_entries_error(*error)))
        return item_callback(ItemAnswer{.refusal = *error});
      item_callback(*error);
    };
    GatewayTransfer& item = input.transfers[index];
    if (item.replay) return handle_result(*std::move(item.replay));
    submit_transfer(client, std::move(item), std::move(handle_result),
                    input.transfers.size() > 1 ? chain.create_link() : ChainLink());
  };
  submit_items(client.get_context(), input.transfers.size(), submit_item, std::move(callback));
}

// Nothing is sent if a transfer that is no replay has a refusal. The replays still get their answers.
void send_unless_refused(Client& client, JsonTransfers& input, Callback<Answers> callback) {
  const auto refused = std::ranges::find_if(
      input.transfers, [](const GatewayTransfer& item) { return item.refusal && !item.replay; });
  if (refused == input.transfers.end()) return send_transfers(client, input, std::move(callback));
  Error error = refused->refusal.value();
  if (input.is_array)
    error = {error.get_code(),
             fmt::format("array index {}: {}", refused - input.transfers.begin(), error.what())};
  if (std::ranges::none_of(input.transfers, [](const auto& item) { return item.replay.has_value(); }))
    return callback(error);
  const Error array_error(error.get_code(), fmt::format("the array was not sent; {}", error.what()));
  Answers answers;
  for (const GatewayTransfer& item : input.transfers)
    answers.push_back(item.replay ? ItemAnswer{*item.replay}
                                  : ItemAnswer{.refusal = item.refusal.value_or(array_error)});
  callback(std::move(answers));
}

void submit_json_transfers(Client& client, const std::shared_ptr<JsonTransfers>& input,
                           Callback<Answers> callback) {
  using Replay = std::optional<TransferAnswer>;
  if (std::ranges::none_of(input->transfers, [](const auto& item) { return item.refusal.has_value(); }))
    return send_transfers(client, *input, std::move(callback));
  const auto look_up_item = [&](size_t index, Callback<Replay> item_callback) {
    const GatewayTransfer& item = input->transfers[index];
    find_replay_async(client, item.transfer, item.has_created_at, std::move(item_callback));
  };
  submit_items<Replay>(client.get_context(), input->transfers.size(), look_up_item,
                       [&client, input, callback = std::move(callback)](Result<std::vector<Replay>> result) {
                         if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
                         auto replay = std::get<std::vector<Replay>>(result).begin();
                         for (GatewayTransfer& item : input->transfers) item.replay = std::move(*replay++);
                         send_unless_refused(client, *input, callback);
                       });
}

HttpResponse format_status_report(const Configuration& configuration, PaymentFormat format,
                                  const Instructions& instructions, const InstructionAnswers& answers) {
  const StatusReportWriter writer(format, configuration);
  const bool has_open_payment =
      std::ranges::any_of(answers, [](const auto& answer) { return answer.payment_state.has_value(); });
  HttpResponse response{select_success_status(has_open_payment),
                        format == PaymentFormat::csv ? "text/csv" : "application/xml", ""};
  writer.append_header(response.body, get_current_timestamp());
  for (size_t index = 0; index < answers.size(); ++index) {
    writer.append_status(response.body, instructions[index], answers[index]);
  }
  writer.append_footer(response.body);
  return response;
}

}  // namespace

void GatewayApi::post_json_transfers(const Call& call) const {
  for (const char* name : {"mode", "priority", "expires_at"}) {
    if (call.find_parameter(name))
      throw_error(ErrorCode::invalid_argument, "in a JSON request, {} is a field of each transfer", name);
  }
  const auto configuration = client_.get_context().get_configuration();
  const auto input = std::make_shared<JsonTransfers>(
      parse_json_transfers(call.request.body, *configuration, client_.get_name()));
  std::vector<std::string> references;
  references.reserve(input->transfers.size());
  for (const GatewayTransfer& item : input->transfers) references.push_back(item.transfer.reference);
  auto format_response = [references = std::move(references), is_array = input->is_array,
                          include_receipt = call.get_flag("receipt")](const Answers& answers) {
    Json output = Json::array();
    ReceiptFormatter formatter;
    for (size_t index = 0; index < answers.size(); ++index) {
      const auto& [answer, refusal] = answers[index];
      Json& item = output.emplace_back(refusal ? describe_refusal(*refusal)
                                               : describe_answer(answer, include_receipt, formatter));
      item["reference"] = references[index];
      item["is_replay"] = answer.is_replay;
    }
    const bool has_open_payment = std::ranges::any_of(answers, &TransferAnswer::is_open, &ItemAnswer::answer);
    return make_json_response(is_array ? output : output.front(), select_success_status(has_open_payment));
  };
  auto callback = make_response_callback<Answers>(call.respond, std::move(format_response));
  if (!input->has_payment_message) return submit_json_transfers(client_, input, std::move(callback));
  // An outdated configuration can give a BIC to another member.
  client_.refresh_configuration_async(
      [&client = client_, input, configuration,
       callback = std::move(callback)](const Result<std::shared_ptr<const Configuration>>& result) {
        if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
        if (const Configuration& latest = *std::get<0>(result); latest.number != configuration->number) {
          for (GatewayTransfer& item : input->transfers)
            item.refusal = find_new_payment_refusal(latest, item.transfer, get_max_created_at());
        }
        submit_json_transfers(client, input, callback);
      });
}

// An outdated configuration can give a BIC to another member, so a linearizable read precedes every file.
void GatewayApi::post_payment_file(const Call& call) const {
  const auto deadline = std::chrono::steady_clock::now() + timeout_;
  auto task = [this, call = std::make_shared<const Call>(call), deadline] {
    try {
      if (std::chrono::steady_clock::now() > deadline)
        throw_error(ErrorCode::unavailable,
                    "the file was not sent, because earlier files took the whole timeout");
      submit_payment_file(*call);
    } catch (const std::exception& exception) {
      call->respond([response = make_error_response(exception)] { return response; });
    }
  };
  client_.refresh_configuration_async(
      [run_task = run_task_, respond = call.respond, task = std::move(task)](const auto& result) {
        const auto* error = std::get_if<Error>(&result);
        if (error == nullptr) return run_task(task);
        respond([response = make_error_response(*error)] { return response; });
      });
}

std::shared_ptr<const MemberDirectory> GatewayApi::get_member_directory(
    const std::shared_ptr<const Configuration>& configuration) const {
  const std::lock_guard lock(mutex_);
  if (configuration != directory_configuration_) {
    member_directory_ = std::make_shared<MemberDirectory>(*configuration, file_options_.bic_aliases);
    directory_configuration_ = configuration;
  }
  return member_directory_;
}

void GatewayApi::submit_payment_file(const Call& call) const {
  const auto configuration = client_.get_context().get_configuration();
  PaymentFileOptions options = file_options_;
  options.members = get_member_directory(configuration);
  options.condition =
      parse_queue_options({call.get_text("mode"), call.get_text("priority"), call.get_text("expires_at")});
  options.max_created_at = get_max_created_at();
  options.min_duplicate_window_seconds =
      client_.get_context().get_configurations()->find_min_duplicate_window();
  options.executed_transfers = std::make_shared<ExecutedTransfers>(client_, bic_changes_);
  std::istringstream input(call.request.body);
  const auto instructions = std::make_shared<Instructions>();
  const auto summary =
      read_payment_file(input, *configuration, options, [&](const PaymentInstruction& instruction) {
        if (instructions->size() == max_request_transfer_count) {
          throw_error(ErrorCode::invalid_argument, "a request holds at most {} transfers",
                      max_request_transfer_count);
        }
        instructions->push_back(instruction);
      });
  for (const std::string& warning : summary.warnings) spdlog::warn("{}", warning);
  if (summary.format == PaymentFormat::iso20022) check_ledger_support();
  assign_identities(*instructions);
  const auto format_response = [configuration, format = summary.format,
                                instructions](const InstructionAnswers& answers) {
    return format_status_report(*configuration, format, *instructions, answers);
  };
  ConfirmedReferences confirmed_references;
  add_confirmed_references(call.find_parameter("confirm_new").value_or(""), confirmed_references);
  InstructionSubmitter submitter(client_, run_task_, std::move(confirmed_references));
  const auto submit_item = [&](size_t index, Callback<InstructionAnswer> callback) {
    submitter.submit_instruction({instructions, &(*instructions)[index]}, std::move(callback));
  };
  submit_items(client_.get_context(), instructions->size(), submit_item,
               make_response_callback<InstructionAnswers>(call.respond, format_response));
}

void GatewayApi::check_ledger_support() const {
  auto history = client_.get_context().get_configurations();
  if (const std::lock_guard lock(mutex_); history == checked_history_) return;
  check_iso20022_support(client_);
  const std::lock_guard lock(mutex_);
  checked_history_ = std::move(history);
}

}  // namespace lemark
