// The routes under /v1/accounts, /v1/balances and /v1/statements.

#include <future>
#include <sstream>

#include "gateway/gateway_call.h"
#include "reports/camt053.h"
#include "reports/statement_export.h"
#include "reports/statement_json.h"

namespace lemark {
namespace {

// A response is built in memory, at about 1 KB per entry of a camt.053.
constexpr uint64_t max_statement_entry_count = 100'000;
// The remaining threads of the TaskRunner are left to payment files.
constexpr size_t max_report_count = 4;

// Starts all reads before it waits for the first.
Json describe_balances(Client& client, const AccountsAnswer& page) {
  std::vector<std::future<Result<BalanceAnswer>>> reads;
  for (const ListedAccount& account : page.accounts) {
    const auto promise = std::make_shared<std::promise<Result<BalanceAnswer>>>();
    reads.push_back(promise->get_future());
    client.get_balance_async(
        {account.name, account.currency, page.commit_index},
        [promise](Result<BalanceAnswer> result) { promise->set_value(std::move(result)); });
  }
  const auto configuration = client.refresh_configuration();
  Json balances = Json::array();
  for (size_t offset = 0; offset < reads.size(); ++offset) {
    const Result<BalanceAnswer> result = reads[offset].get();
    if (const auto* error = std::get_if<Error>(&result)) throw *error;
    const ListedAccount& account = page.accounts[offset];
    balances.push_back(describe_balance({account.name, account.currency}, std::get<BalanceAnswer>(result),
                                        get_minor_digits(*configuration, account.currency)));
  }
  return balances;
}

// A replica scans a bounded number of accounts per call, so this combines calls until the page is full.
AccountsAnswer read_account_page(Client& client, AccountsQuery query) {
  AccountsAnswer page;
  do {
    const AccountsAnswer part = client.list_accounts(query);
    page.accounts.insert(page.accounts.end(), part.accounts.begin(), part.accounts.end());
    page.next_position = query.first_position = part.next_position;
    page.has_more = part.has_more;
    page.commit_index = part.commit_index;
    query.max_count -= std::min<uint32_t>(query.max_count, part.accounts.size());
  } while (page.has_more && query.max_count > 0);
  return page;
}

// The entries are serialised one at a time, since their JSON tree would take several times the memory.
std::string format_json_statement(std::istream& input, ConfigurationHistory& history,
                                  bool ends_before_period) {
  StatementVerifier verifier(input, history);
  Json header = describe_statement(history, verifier.get_opening(), verifier.get_closing());
  header["ends_before_period"] = ends_before_period;
  std::string text = header.dump();
  text.back() = ',';
  text += R"("entries":[)";
  const uint8_t minor_digits = get_minor_digits(history.get_latest(), verifier.get_closing().currency);
  verifier.verify_entries([&](const StatementEntry& entry) {
    if (text.back() != '[') text += ',';
    text += describe_statement_entry(entry, minor_digits).dump();
  });
  return text += "]}\n";
}

std::string format_camt_statement(std::istream& input, ConfigurationHistory& history, Client& client,
                                  const StatementRequest& request) {
  const StatementSummary summary = summarize_statement(input, history);
  input.clear();
  input.seekg(0);
  StatementVerifier verifier(input, history);
  Camt053Formatter formatter(history, verifier.get_opening(), verifier.get_closing(), summary, &client);
  std::string text = formatter.get_header();
  verifier.verify_entries([&](const StatementEntry& entry) {
    request.report_progress(entry.sequence - verifier.get_opening().sequence);
    text += formatter.format_entry(entry).xml;
  });
  return text += Camt053Formatter::footer;
}

HttpResponse build_statement(Client& client, const StatementRequest& request, const std::string& format) {
  const StatementBalances balances = select_balances(client, request);
  if (balances.closing.id.index <= balances.opening.id.index)
    throw_error(ErrorCode::invalid_argument, "the closing balance must follow the opening balance");
  if (balances.get_entry_count() > max_statement_entry_count) {
    throw_error(ErrorCode::invalid_argument,
                "the statement has {} entries, and the limit is {}; record balances more often, or use "
                "`lemark statement export`",
                balances.get_entry_count(), max_statement_entry_count);
  }
  std::stringstream file;
  export_statement(client, request, balances, [&file](std::string_view text) { file << text; });
  ConfigurationHistory history = *client.get_context().get_configurations();
  HttpResponse response{
      .headers = {{"Lemark-Ends-Before-Period", balances.ends_before_period ? "true" : "false"}}};
  if (format == "json") {
    response.content_type = "application/json";
    response.body = format_json_statement(file, history, balances.ends_before_period);
  } else if (format == "camt053") {
    response.content_type = "application/xml";
    response.body = format_camt_statement(file, history, client, request);
  } else {
    summarize_statement(file, history);
    response.content_type = "text/plain; charset=utf-8";
    response.body = std::move(file).str();
  }
  require_same_recoveries(client.get_context(), history);
  return response;
}

}  // namespace

void GatewayApi::run_report(const Call& call, std::function<HttpResponse()> build_response) const {
  if (report_count_++ >= max_report_count) {
    --report_count_;
    throw_error(ErrorCode::overloaded, "{} statements or account lists are in progress", max_report_count);
  }
  run_task_([this, respond = call.respond, build_response = std::move(build_response)] {
    const auto response = std::make_shared<HttpResponse>();
    try {
      *response = build_response();
    } catch (const std::exception& exception) {
      *response = make_error_response(exception);
    }
    --report_count_;
    respond([response] { return std::move(*response); });
  });
}

void GatewayApi::get_accounts(const Call& call) const {
  const AccountsQuery query{
      .first_position = parse_decimal("position", call.find_parameter("position").value_or("0")),
      .max_count = call.get_limit(max_listed_account_count),
      .min_commit_index = call.get_min_commit_index()};
  run_report(call, [&client = client_, query, include_balances = call.get_flag("balances")] {
    const AccountsAnswer page = read_account_page(client, query);
    Json accounts = Json::array();
    for (const ListedAccount& account : page.accounts)
      accounts.push_back({{"account", account.name}, {"currency", account.currency}});
    return make_json_response({{"accounts", include_balances ? describe_balances(client, page) : accounts},
                               {"next_position", page.next_position},
                               {"has_more", page.has_more}});
  });
}

void GatewayApi::get_balance(const Call& call) const {
  const BalanceQuery query{call.get_account(client_.get_name()), call.get_identifier(),
                           call.get_min_commit_index()};
  const uint8_t minor_digits = get_minor_digits(*client_.get_context().get_configuration(), query.currency);
  const auto format_response = [query, minor_digits](const BalanceAnswer& answer) {
    return make_json_response(describe_balance(query, answer, minor_digits));
  };
  client_.get_balance_async(query, make_response_callback<BalanceAnswer>(call.respond, format_response));
}

void GatewayApi::post_balance(const Call& call) const {
  // The answer discloses the balance.
  call.request.require_scope(TokenScope::read);
  get_minor_digits(*client_.get_context().get_configuration(), call.get_identifier());
  const auto format_response = [include_receipt = call.get_flag("receipt")](const TransferAnswer& answer) {
    if (!answer.receipt)
      throw_error(ErrorCode::unavailable, "the request has expired; check the clock of the gateway");
    ReceiptFormatter formatter;
    return make_json_response(describe_answer(answer, include_receipt, formatter));
  };
  client_.submit_transfer_async(
      create_balance_request(call.get_account(client_.get_name()), call.get_identifier()),
      make_response_callback<TransferAnswer>(call.respond, format_response));
}

// A token with the scope `read` must not append to the ledger, so this records no balance.
void GatewayApi::get_statement(const Call& call) const {
  StatementRequest request{.account = call.get_account(client_.get_name()),
                           .currency = call.get_identifier(),
                           .closing_id = call.get_text("closing"),
                           .may_record_balance = false};
  if (get_account_owner(request.account) != client_.get_name()) {
    throw_error(ErrorCode::permission_denied, "account {} does not belong to {}", quote_text(request.account),
                client_.get_name());
  }
  if (const auto text = call.find_parameter("from"))
    request.start_time = parse_period_bound("from", *text, PeriodBound::start);
  if (const auto text = call.find_parameter("to"))
    request.end_time = parse_period_bound("to", *text, PeriodBound::end);
  if (request.end_time && request.start_time > request.end_time)
    throw_error(ErrorCode::invalid_argument, "from must precede to");
  if (call.find_parameter("closing")) {
    parse_transaction_id(request.closing_id);
    if (request.end_time) throw_error(ErrorCode::invalid_argument, "closing excludes to");
  }
  const auto opening_id = call.find_parameter("opening");
  if (opening_id && request.start_time) throw_error(ErrorCode::invalid_argument, "opening excludes from");
  request.report_progress = [deadline =
                                 std::chrono::steady_clock::now() + timeout_](uint64_t /*entry_count*/) {
    if (std::chrono::steady_clock::now() < deadline) return;
    throw_error(ErrorCode::unavailable,
                "the statement took the whole timeout; without the parameter opening, it reads the account "
                "from its start");
  };
  run_report(call, [&client = client_, request, opening_id,
                    format = call.get_format({"json", "camt053", "proof"})]() mutable {
    get_minor_digits(*client.refresh_configuration(), request.currency);
    if (opening_id) request.opening = read_opening_balance(client, request, *opening_id);
    return build_statement(client, request, format);
  });
}

}  // namespace lemark
