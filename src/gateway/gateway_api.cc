#include "gateway/gateway_api.h"

#include "api/reference.h"
#include "client/feed_payload.h"
#include "common/text.h"
#include "gateway/gateway_call.h"
#include "payload/payload_report.h"
#include "payments/resend_status.h"
#include "presentation/formats.h"
#include "receipt/amount.h"

namespace lemark {

namespace {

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
