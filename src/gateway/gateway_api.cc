#include "gateway/gateway_api.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <sstream>

#include "api/reference.h"
#include "client/feed_payload.h"
#include "common/text.h"
#include "gateway/gateway_call.h"
#include "gateway/transfer_json.h"
#include "payload/payload_report.h"
#include "payments/branch_admissions.h"
#include "payments/member_directory.h"
#include "payments/payment_import.h"
#include "payments/payment_payload.h"
#include "payments/payment_reader.h"
#include "payments/resend_status.h"
#include "payments/status_report.h"
#include "presentation/created_at.h"
#include "presentation/formats.h"
#include "presentation/queue_options.h"
#include "receipt/amount.h"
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

void submit_transfer(Client& client, GatewayTransfer input, Callback<TransferAnswer> callback) {
  if (input.has_created_at) return client.submit_transfer_async(input.transfer, std::move(callback));
  client.submit_by_reference_async(std::move(input.transfer), std::move(callback));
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
        list_recoveries(*current_history).size() == list_recoveries(*history).size())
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

std::optional<HttpResponse> find_revocation_response(const ConfigurationHistory& history, FeedCursor cursor) {
  const CursorCodec codec(history);
  const auto resume_cursor = codec.find_resume_cursor(cursor);
  if (!resume_cursor) return std::nullopt;
  HttpResponse response =
      make_json_response({{"error",
                           {{"code", "revoked_cursor"},
                            {"message", describe_failure([&] { codec.decode_cursor(cursor); })},
                            {"first_revoked_index", codec.decode_cursor(*resume_cursor) + 1},
                            {"resume_cursor", *resume_cursor}}}});
  response.status = HttpStatus::conflict;
  return response;
}

void respond_with_error(const HttpResponder& respond, HttpStatus status, const std::string& message) {
  respond([status, message] { return make_error_response(status, message); });
}

}  // namespace

GatewayApi::GatewayApi(Client& client, const GatewayMonitor& monitor, TaskRunner run_task, Duration timeout,
                       PaymentFileOptions file_options)
    : client_(client),
      monitor_(monitor),
      run_task_(std::move(run_task)),
      timeout_(timeout),
      file_options_(std::move(file_options)) {
  file_options_.member = client.get_name();
  file_options_.precedes_branch_admission =
      std::bind_front(&BranchAdmissions::precedes_admission, BranchAdmissions(client));
}

void GatewayApi::handle_request(HttpRequest request, const HttpResponder& respond) const {
  struct Route {
    std::string_view method;
    std::vector<std::string_view> components;  // "*" matches any component.
    std::vector<std::string_view> parameter_names;
    CallHandler handle_call;
    bool uses_configuration = false;
  };
  static const std::vector<Route> routes = {
      {"POST",
       {"v1", "transfers"},
       {"receipt", "confirm_new", "mode", "priority", "expires_at"},
       &GatewayApi::post_transfers,
       true},
      {"GET",
       {"v1", "transfers", "*"},
       {"created_at", "receipt", "min_commit_index"},
       &GatewayApi::get_transfer},
      {"GET",
       {"v1", "transfers"},
       {"reference", "created_at", "receipt", "min_commit_index"},
       &GatewayApi::get_transfer},
      {"GET", {"v1", "receipts"}, {"reference", "created_at", "min_commit_index"}, &GatewayApi::get_receipt},
      {"GET", {"v1", "transactions", "*"}, {"receipt", "min_commit_index"}, &GatewayApi::get_transaction},
      {"GET", {"v1", "receipts", "*"}, {"created_at", "min_commit_index"}, &GatewayApi::get_receipt},
      {"GET", {"v1", "balances", "*"}, {"account", "min_commit_index"}, &GatewayApi::get_balance, true},
      {"GET", {health_target.substr(1)}, {}, &GatewayApi::get_health},
      {"GET", {metrics_target.substr(1)}, {}, &GatewayApi::get_metrics},
      {"GET", {"v1", "transactions", "*", "payload"}, {"allow_mismatch"}, &GatewayApi::get_payload},
      {"GET",
       {"v1", "incoming-payments"},
       {"cursor", "limit", "wait", "follow", "receipt", "payloads"},
       &GatewayApi::get_incoming_payments},
      {"GET",
       {"v1", "outgoing-payments"},
       {"cursor", "limit", "wait", "follow", "receipt", "events", "payloads"},
       &GatewayApi::get_outgoing_payments},
      {"GET",
       {"v1", "open-payments"},
       {"after_index", "limit", "min_commit_index"},
       &GatewayApi::get_open_payments},
      {"POST",
       {"v1", "open-payments", "cancel"},
       {"reference", "created_at", "receipt"},
       &GatewayApi::post_cancellation},
      {"POST",
       {"v1", "open-payments", "amend"},
       {"reference", "created_at", "receipt", "priority", "expires_at"},
       &GatewayApi::post_amendment},
      {"POST", {"v1", "open-payments", "resume"}, {"pause_id", "receipt"}, &GatewayApi::post_resumption},
  };
  RequestTarget target = parse_request_target(request.target);
  const auto has_path = [&target](const Route& candidate) {
    return std::ranges::equal(candidate.components, target.components,
                              [](std::string_view pattern, std::string_view component) {
                                return pattern == "*" || pattern == component;
                              });
  };
  auto route = std::ranges::find_if(routes, [&](const Route& candidate) {
    return candidate.method == request.method && has_path(candidate);
  });
  if (route == routes.end()) route = std::ranges::find_if(routes, has_path);
  if (route == routes.end())
    throw_error(ErrorCode::not_found, "no route matches {}", quote_text(request.target));
  if (route->method != request.method) {
    return respond_with_error(respond, HttpStatus::method_not_allowed,
                              fmt::format("this route requires {}", route->method));
  }
  const auto scope = static_cast<size_t>(route->method != "GET"              ? TokenScope::submit
                                         : route->components.front() == "v1" ? TokenScope::read
                                                                             : TokenScope::metrics);
  if (!request.scopes[scope]) {
    return respond_with_error(
        respond, HttpStatus::forbidden,
        fmt::format("this route requires a token with the scope {}", token_scope_names.at(scope)));
  }
  for (const auto& [name, value] : target.parameters) {
    if (std::ranges::count(route->parameter_names, name) == 0) {
      throw_error(ErrorCode::invalid_argument, "query parameter {} is not one of {}", quote_text(name),
                  fmt::join(route->parameter_names, ", "));
    }
  }
  Call call{std::move(request), std::move(target), respond};
  if (route->uses_configuration) return run_with_latest_configuration(route->handle_call, std::move(call));
  (this->*route->handle_call)(call);
}

void GatewayApi::run_with_latest_configuration(CallHandler handle_call, Call call) const {
  const uint64_t known_number = client_.get_context().get_configuration()->number;
  try {
    (this->*handle_call)(call);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::invalid_argument) throw;
    client_.refresh_configuration_async([=, this, call = std::move(call)](const auto& result) {
      try {
        // The request can be the repetition of one that has settled under a later configuration.
        if (const auto* failure = std::get_if<Error>(&result)) {
          throw_error(failure->get_code(), "{}; the ledger did not confirm that this applies: {}",
                      error.what(), failure->what());
        }
        if (client_.get_context().get_configuration()->number == known_number) throw error;
        (this->*handle_call)(call);
      } catch (const std::exception& exception) {
        call.respond([response = make_error_response(exception)] { return response; });
      }
    });
  }
}

void GatewayApi::get_health(const Call& call) const {
  call.respond([this] { return monitor_.format_health(); });
}

void GatewayApi::get_metrics(const Call& call) const {
  call.respond([this] { return monitor_.format_metrics(); });
}

void GatewayApi::post_transfers(const Call& call) const {
  const std::string& media_type = call.request.media_type;
  if (media_type == "application/json") return post_json_transfers(call);
  if (media_type == "application/xml" || media_type == "text/xml" || media_type == "text/csv") {
    return post_payment_file(call);
  }
  respond_with_error(call.respond, HttpStatus::unsupported_media_type,
                     fmt::format("Content-Type is {}, expected application/json, application/xml or text/csv",
                                 quote_text(media_type)));
}

void GatewayApi::post_json_transfers(const Call& call) const {
  for (const char* name : {"mode", "priority", "expires_at"}) {
    if (call.find_parameter(name))
      throw_error(ErrorCode::invalid_argument, "in a JSON request, {} is a field of each transfer", name);
  }
  JsonTransfers input =
      parse_json_transfers(call.request.body, *client_.get_context().get_configuration(), client_.get_name());
  std::vector<std::string> references;
  references.reserve(input.transfers.size());
  for (const GatewayTransfer& item : input.transfers) references.push_back(item.transfer.reference);
  auto format_response = [references = std::move(references), is_array = input.is_array,
                          include_receipt = call.get_flag("receipt")](const Answers& answers) {
    Json output = Json::array();
    ReceiptFormatter formatter;
    for (size_t index = 0; index < answers.size(); ++index) {
      const auto& [answer, refusal] = answers[index];
      Json& item = output.emplace_back(refusal ? Json{{"status", "refused"}, {"reason", refusal->what()}}
                                               : describe_answer(answer, include_receipt, formatter));
      item["reference"] = references[index];
      item["is_replay"] = answer.is_replay;
    }
    const bool has_open_payment = std::ranges::any_of(answers, &TransferAnswer::is_open, &ItemAnswer::answer);
    return make_json_response(is_array ? output : output.front(), select_success_status(has_open_payment));
  };
  const auto submit_item = [&](size_t index, Callback<ItemAnswer> callback) {
    auto handle_result = [is_array = input.is_array,
                          callback = std::move(callback)](Result<TransferAnswer> result) {
      const auto* error = std::get_if<Error>(&result);
      if (error == nullptr) return callback(ItemAnswer{std::get<TransferAnswer>(std::move(result))});
      if (is_array && error->get_code() == ErrorCode::invalid_argument)
        return callback(ItemAnswer{.refusal = *error});
      callback(*error);
    };
    submit_transfer(client_, std::move(input.transfers[index]), std::move(handle_result));
  };
  submit_items(client_.get_context(), input.transfers.size(), submit_item,
               make_response_callback<Answers>(call.respond, std::move(format_response)));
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

ReferenceKey GatewayApi::parse_reference_key(const Call& call) const {
  const auto created_at = call.find_parameter("created_at");
  if (!is_printable_ascii(normalize_reference(call.get_reference()))) {
    throw_error(ErrorCode::invalid_argument, "reference {} is not printable ASCII",
                quote_text(call.get_reference()));
  }
  return {client_.get_name(), call.get_reference(),
          created_at ? std::optional(parse_timestamp(*created_at)) : std::nullopt};
}

void GatewayApi::read_status(const StatusQuery& query, Callback<TransferAnswer> callback) const {
  client_.get_status_async(query, [&client = client_, run_task = run_task_, query,
                                   callback = std::move(callback)](const Result<TransferAnswer>& result) {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr || !may_be_resend_status(client, query, *answer)) return callback(result);
    run_task([&client, query, answer = *answer, callback] {
      callback(capture_error([&] { return resolve_resend_status(client, query, answer); }));
    });
  });
}

void GatewayApi::answer_status_query(const Call& call, StatusQuery query) const {
  query.include_receipt = true;
  query.min_commit_index = call.get_min_commit_index();
  const auto format_response = [include_receipt = call.get_flag("receipt")](const TransferAnswer& answer) {
    ReceiptFormatter formatter;
    return make_json_response(describe_answer(answer, include_receipt, formatter));
  };
  read_status(query, make_response_callback<TransferAnswer>(call.respond, format_response));
}

void GatewayApi::get_transfer(const Call& call) const {
  answer_status_query(call, {parse_reference_key(call)});
}

void GatewayApi::get_transaction(const Call& call) const {
  answer_status_query(call, {parse_transaction_id(call.get_identifier())});
}

void GatewayApi::get_receipt(const Call& call) const {
  const auto format_response = [](const TransferAnswer& answer) {
    if (answer.receipt)
      return HttpResponse{select_success_status(answer.is_open()), "text/plain; charset=utf-8",
                          answer.receipt->format_text()};
    return make_error_response(
        HttpStatus::not_found,
        fmt::format("the transfer has no receipt: its status is {}", format_status(answer.status)));
  };
  read_status({parse_reference_key(call), true, call.get_min_commit_index()},
              make_response_callback<TransferAnswer>(call.respond, format_response));
}

void GatewayApi::get_balance(const Call& call) const {
  const BalanceQuery query{call.find_parameter("account").value_or(client_.get_name()), call.get_identifier(),
                           call.get_min_commit_index()};
  if (!is_printable_ascii(query.account)) {
    throw_error(ErrorCode::invalid_argument, "account {} is not printable ASCII", quote_text(query.account));
  }
  const uint8_t minor_digits = get_minor_digits(*client_.get_context().get_configuration(), query.currency);
  const auto format_response = [query, minor_digits](const BalanceAnswer& answer) {
    return make_json_response(describe_balance(query, answer, minor_digits));
  };
  client_.get_balance_async(query, make_response_callback<BalanceAnswer>(call.respond, format_response));
}

void GatewayApi::get_payload(const Call& call) const {
  const EntryId id = parse_transaction_id(call.get_identifier());
  const auto format_response = [id, &context = client_.get_context(),
                                allow_mismatch =
                                    call.get_flag("allow_mismatch")](const SignedTransfer& transfer) {
    if (transfer.receipt.get_leaf().id != id) {
      throw_error(ErrorCode::not_found, "transaction {} is invalid", format_transaction_id(id));
    }
    const PayloadCheck check =
        check_payload(*context.get_configurations(), *transfer.receipt.get_range().configuration,
                      transfer.receipt.get_leaf(), transfer.payload);
    if (!check.mismatch.empty() && !allow_mismatch)
      return make_error_response(HttpStatus::conflict, "payload_mismatch", check.mismatch);
    return HttpResponse{HttpStatus::ok, "application/octet-stream",
                        std::string(to_string_view(transfer.payload))};
  };
  client_.get_signed_transfer_async(id.index,
                                    make_response_callback<SignedTransfer>(call.respond, format_response));
}

void GatewayApi::get_incoming_payments(const Call& call) const {
  answer_feed_query(call, is_incoming_payment);
}

void GatewayApi::get_outgoing_payments(const Call& call) const {
  answer_feed_query(call, [](std::string_view member, const Leaf& leaf) {
    const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
    return fields.member == member &&
           (leaf.kind == EntryKind::event || fields.operation == Operation::transfer);
  });
}

void GatewayApi::answer_feed_query(const Call& call,
                                   bool (*selects_leaf)(std::string_view member, const Leaf&)) const {
  const std::string cursor = call.find_parameter("cursor").value_or("0");
  const uint64_t limit = parse_decimal("limit", call.find_parameter("limit").value_or("1000"));
  if (limit == 0 || limit > max_page_transfer_count) {
    throw_error(ErrorCode::invalid_argument, "limit is {}, expected 1 to {}", limit, max_page_transfer_count);
  }
  const WatchQuery query{
      .member = client_.get_name(),
      .cursor = cursor == "now" ? std::nullopt : std::optional(parse_decimal("cursor", cursor)),
      .max_count = static_cast<uint32_t>(limit),
      .wait = call.get_flag("wait") || call.get_flag("follow") ? max_watch_wait : Duration(),
      .includes_events = call.get_flag("events"),
      .includes_payloads = call.get_flag("payloads"),
      .is_following = call.get_flag("follow")};
  const auto format_response = [member = query.member, selects_leaf, &context = client_.get_context(),
                                include_receipt = call.get_flag("receipt")](const TransferPage& page) {
    Json payments = Json::array();
    ReceiptFormatter formatter;
    for (size_t offset = 0; offset < page.receipts.size(); ++offset) {
      const Receipt& receipt = page.receipts[offset];
      if (!selects_leaf(member, receipt.get_leaf())) continue;
      payments.push_back(
          describe_answer({TransferStatus::committed, std::nullopt, receipt}, include_receipt, formatter));
      payments.back()["cursor"] = page.get_cursor(receipt);
      if (page.payloads.empty()) continue;
      add_payload_report(*context.get_configurations(), *receipt.get_range().configuration,
                         receipt.get_leaf(), find_payload(page, offset), payments.back());
    }
    return make_json_response({{"payments", std::move(payments)},
                               {"next_cursor", page.next_cursor},
                               {"is_at_end", page.is_at_end}});
  };
  client_.read_transfers_async(
      query, [&context = client_.get_context(), first_cursor = query.cursor.value_or(0),
              respond = call.respond, format_response](Result<TransferPage> result) {
        if (std::holds_alternative<Error>(result)) {
          if (auto response = find_revocation_response(*context.get_configurations(), first_cursor))
            return respond([response] { return *response; });
        }
        make_response_callback<TransferPage>(respond, format_response)(std::move(result));
      });
}

}  // namespace lemark
