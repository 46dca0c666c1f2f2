#include "tools/transfer/lookup_options.h"

#include "payments/resend_status.h"
#include "presentation/formats.h"
#include "tools/common/connect.h"

namespace lemark {
namespace {

uint32_t parse_day(const std::string& date) {
  const auto start = capture_error([&] { return Duration(parse_timestamp(date + "T00:00:00Z")); });
  if (start.index() != 0) {
    throw_error(ErrorCode::invalid_argument, "--date {} is not a date of the form YYYY-MM-DD",
                quote_text(date));
  }
  return std::chrono::floor<std::chrono::days>(std::get<Duration>(start)).count();
}

// A reference belongs to one member. Under any other name, its status would be `unknown`.
void require_member(Client& client, const std::string& name, bool is_explicit) {
  if (client.get_context().get_configuration()->find_member(name) != nullptr ||
      client.refresh_configuration()->find_member(name) != nullptr)
    return;
  if (is_explicit) throw_error(ErrorCode::invalid_argument, "--member {} is not a member", quote_text(name));
  throw_error(ErrorCode::invalid_argument, "--reference requires --member, since {} is not a member",
              quote_text(name));
}

}  // namespace

void add_read_options(CLI::App& command, ReadOptions& options) {
  command.add_option("--replica", options.replica_name, "Replica to ask, such as r0 (default: any)");
  add_connection_options(command, options.connection);
  add_json_option(command, options.use_json);
}

void add_min_commit_index_option(CLI::App& command, LogIndex& min_commit_index) {
  command.add_option("--min-commit-index", min_commit_index,
                     "Accept only an answer that includes this index");
}

void add_lookup_options(CLI::App& command, LookupOptions& options) {
  command.add_option("--member", options.member, "Member that submitted the transfer");
  CLI::App* key = command.add_option_group("Transfer", "Which transfer to look up");
  CLI::Option* reference = key->add_option("--reference", options.reference, "The member's reference");
  key->add_option("--transaction-id", options.transaction_id, "TERM.INDEX");
  key->require_option(1);
  command
      .add_option("--created-at", options.created_at, "The transfer's RFC 3339 time, to narrow the search")
      ->needs(reference);
  command
      .add_option("--date", options.date, "The UTC date of its creation, YYYY-MM-DD, to narrow the search")
      ->needs(reference)
      ->excludes("--created-at");
  add_min_commit_index_option(command, options.min_commit_index);
  add_read_options(command, options);
}

std::unique_ptr<Client> connect_for_lookup(const LookupOptions& options) {
  const ConnectionOptions& connection = options.connection;
  if (options.transaction_id.empty() && options.member.empty() && connection.party.empty() &&
      connection.config_path.empty()) {
    throw_error(ErrorCode::invalid_argument, "--reference with --directory requires --member");
  }
  return connect_client(connection, options.member.empty() ? "auditor" : options.member);
}

TransferAnswer look_up_transfer(Client& client, const LookupOptions& options, bool include_receipt) {
  StatusQuery query{.include_receipt = include_receipt, .min_commit_index = options.min_commit_index};
  if (!options.transaction_id.empty()) {
    query.key = parse_transaction_id(options.transaction_id);
  } else {
    ReferenceKey key{options.member.empty() ? client.get_name() : options.member, options.reference};
    require_member(client, key.member, !options.member.empty());
    if (!options.created_at.empty()) key.created_at = parse_timestamp(options.created_at);
    if (!options.date.empty()) key.created_day = parse_day(options.date);
    query.key = std::move(key);
  }
  if (std::holds_alternative<ReferenceKey>(query.key)) query.include_receipt = true;
  TransferAnswer answer =
      resolve_resend_status(client, query, client.get_status(query, options.get_replica()));
  if (!include_receipt) answer.receipt.reset();
  return answer;
}

Receipt look_up_receipt(Client& client, const LookupOptions& options) {
  const TransferAnswer answer = look_up_transfer(client, options, true);
  if (!answer.receipt) {
    throw_error(ErrorCode::not_found, "transfer {} has no receipt: its status is {}",
                quote_text(options.reference + options.transaction_id), format_status(answer.status));
  }
  return *answer.receipt;
}

}  // namespace lemark
