#include "tools/keys/commands.h"

#include <absl/strings/ascii.h>

#include <CLI/CLI.hpp>

#include "client/approval_list.h"
#include "client/key_commands.h"
#include "presentation/key_formats.h"
#include "receipt/record_toml.h"
#include "tools/common/connect.h"
#include "tools/common/output_option.h"
#include "tools/common/table.h"
#include "tools/keys/request_file.h"
#include "tools/transfer/receipt_report.h"

namespace lemark {
namespace {

struct KeyCommandOptions {
  ConnectionOptions connection;
  std::string member;
  std::filesystem::path input_path;  // A public file or a request file.
  std::string name;
  std::vector<std::string> roles;
  std::vector<std::string> amount_limits;
  std::vector<std::string> daily_limits;
  std::vector<std::string> approval_thresholds;
  bool needs_change_approval = false;
  bool is_compromised = false;
  std::string approval;
  std::filesystem::path output_path;
  std::filesystem::path receipt_path;
  bool use_json = false;
};

MemberRecord load_public_file(const std::filesystem::path& path) {
  TomlReader document = TomlReader::load_file(path);
  Configuration records;
  read_record_tables(document, records);
  if (records.members.size() != 1)
    throw_error(ErrorCode::invalid_argument, "{} is not the --output of `lemark keygen member`",
                path.string());
  return records.members.front();
}

std::vector<CurrencyLimits> parse_limits(const KeyCommandOptions& options, Client& client) {
  std::map<std::string, CurrencyLimits> limits_by_currency;
  for (const auto& [option_name, texts, field] :
       {std::tuple("--amount-limit", &options.amount_limits, &CurrencyLimits::amount_limit_minor),
        std::tuple("--daily-limit", &options.daily_limits, &CurrencyLimits::daily_limit_minor),
        std::tuple("--approval-threshold", &options.approval_thresholds,
                   &CurrencyLimits::approval_threshold_minor)}) {
    for (const std::string& text : *texts) {
      const size_t offset = text.find('=');
      if (offset == std::string::npos)
        throw_error(ErrorCode::invalid_argument, "{} {} is not CURRENCY=AMOUNT", option_name,
                    quote_text(text));
      const std::string currency = absl::AsciiStrToUpper(text.substr(0, offset));
      std::optional<uint64_t>& limit =
          limits_by_currency.try_emplace(currency, CurrencyLimits{currency}).first->second.*field;
      if (limit) throw_error(ErrorCode::invalid_argument, "{} is repeated for {}", option_name, currency);
      limit = parse_amount_option(text.substr(offset + 1), fetch_minor_digits(client, currency));
    }
  }
  std::vector<CurrencyLimits> limits;
  limits.reserve(limits_by_currency.size());
  for (const auto& [currency, currency_limits] : limits_by_currency) limits.push_back(currency_limits);
  return limits;
}

// A name selects its one key that still has rights, or else its one key.
const ListedKey& select_key(const std::vector<ListedKey>& keys, const std::string& name) {
  for (const bool requires_rights : {true, false}) {
    const auto is_selected = [&](const ListedKey& key) {
      const KeyGrant& grant = key.certificate.grant;
      return (grant.name == name || to_base64(grant.public_key) == name) &&
             (!requires_rights || key.state <= KeyState::paused);
    };
    const auto count = std::ranges::count_if(keys, is_selected);
    if (count == 1) return *std::ranges::find_if(keys, is_selected);
    if (count > 1) {
      throw_error(ErrorCode::invalid_argument,
                  "{} keys have the name {}; pass a public key of `lemark key list`", count,
                  quote_text(name));
    }
  }
  throw_error(ErrorCode::not_found,
              "no delegated key is {}; for a stolen configuration key, run `lemark governance freeze`",
              quote_text(name));
}

void submit_key_command(Client& client, const TransferRequest& command, const KeyCommandOptions& options) {
  const TransferAnswer answer =
      command.condition.approval ? client.submit_by_reference(command) : client.submit_transfer(command);
  if (!answer.receipt)
    throw_error(ErrorCode::unavailable, "the command has expired; check this host's clock");
  print_receipt_report(save_and_describe_receipt(*answer.receipt, options.receipt_path), options.use_json);
  const Outcome outcome = answer.receipt->get_transfer().result.outcome;
  if (outcome == Outcome::settled) return;
  if (outcome == Outcome::approval_missing)
    fmt::print(stderr,
               "Save the change with --output, and have another key run `lemark approve key-change`.\n");
  if (outcome == Outcome::forbidden) {
    fmt::print(stderr,
               "Only the configuration key adds administrators, and a disaster recovery invalidates "
               "the requests that were saved before it.\n");
  }
  throw CLI::RuntimeError(rejected_exit_status);
}

void submit_or_save_change(Client& client, const TransferRequest& command, const KeyCommandOptions& options) {
  if (options.output_path.empty()) return submit_key_command(client, command, options);
  validate_transfer(command.get_view());
  save_key_request(options.output_path, command);
  if (options.use_json) return print_json({{"request_file", options.output_path.string()}});
  fmt::print(
      "Nothing was sent. Have {0} approved with `lemark approve key-change`, and run `lemark key submit "
      "{0}`.\n",
      options.output_path.string());
}

void run_add_command(const KeyCommandOptions& options) {
  const MemberRecord record = load_public_file(options.input_path);
  const auto client = connect_member(options.connection, options.member);
  KeyGrant grant{record.public_key, options.name.empty() ? record.name : options.name,
                 parse_key_roles(options.roles), options.needs_change_approval,
                 parse_limits(options, *client)};
  submit_or_save_change(*client, create_add_key_request(*client, std::move(grant)), options);
}

void run_revoke_command(const KeyCommandOptions& options) {
  const auto client = connect_member(options.connection, options.member);
  const PublicKey public_key = select_key(list_all_keys(*client), options.name).certificate.grant.public_key;
  submit_or_save_change(*client, create_revoke_key_request(*client, {public_key, options.is_compromised}),
                        options);
  if (!options.is_compromised) return;
  // The revoked key may have been the one that reads.
  describe_failure([&] {
    for (const ListedKey& key : list_all_keys(*client)) {
      if (key.certificate.issuer_key != public_key || key.state > KeyState::paused) continue;
      fmt::print(stderr, "warning: that key has added {} ({}), which keeps its rights\n",
                 quote_text(key.certificate.grant.name), to_base64(key.certificate.grant.public_key));
    }
  });
}

void run_submit_command(const KeyCommandOptions& options) {
  TransferRequest request = load_key_request(options.input_path);
  const auto client = connect_member(options.connection, options.member);
  attach_approvals(*client, parse_approval_token(options.approval), std::array{&request});
  submit_key_command(*client, request, options);
}

void run_resume_command(const KeyCommandOptions& options) {
  const auto client = connect_member(options.connection, options.member);
  const uint64_t recovery_id = client->list_keys({.after_index = UINT64_MAX}).recovery_id;
  submit_key_command(*client, create_resume_keys_request(*client, recovery_id), options);
}

void run_list_command(const KeyCommandOptions& options) {
  const auto client = options.member.empty() ? connect_member(options.connection, "")
                                             : connect_client(options.connection, options.member);
  const auto configuration = client->refresh_configuration();
  const std::vector<ListedKey> keys = list_all_keys(*client, options.member);
  Json rows = Json::array();
  for (const ListedKey& key : keys) rows.push_back(describe_listed_key(*configuration, key));
  if (options.use_json) return print_json({{"keys", rows}});
  if (rows.empty()) return fmt::print("No delegated keys\n");
  for (Json& row : rows) {
    const auto issuer =
        std::ranges::find(rows, row["issuer_key"], [](const Json& other) { return other["public_key"]; });
    row["added_by"] = issuer != rows.end() ? (*issuer)["name"] : Json("(configuration key)");
    row["rights"] = format_key_rights(row);
  }
  print_table(rows, {"name", "state", "public_key", "added_by", "rights"});
  if (std::ranges::count(keys, KeyState::paused, &ListedKey::state) > 0) {
    fmt::print(
        "A disaster recovery has paused these keys. Repeat any revocation that it has lost, and run "
        "`lemark key resume`.\n");
  }
}

void add_grant_options(CLI::App& command, KeyCommandOptions& options) {
  command.add_option("PUBLIC_FILE", options.input_path, "The --output of `lemark keygen member`")->required();
  command.add_option("--name", options.name, "The key's name (default: that in PUBLIC_FILE)");
  command.add_option("--roles", options.roles, "Some of read,submit,administer,approve")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  for (const auto& [name, texts, description] :
       {std::tuple("--amount-limit", &options.amount_limits, "The largest transfer"),
        std::tuple("--daily-limit", &options.daily_limits, "The largest total of one UTC day"),
        std::tuple("--approval-threshold", &options.approval_thresholds,
                   "A larger transfer needs an approval")})
    command.add_option(name, *texts, description)->type_name("CURRENCY=AMOUNT")->allow_extra_args(false);
  command.add_flag("--changes-need-approval", options.needs_change_approval,
                   "This administrator adds and revokes keys only with an approval");
}

}  // namespace

void register_key_commands(CLI::App& app) {
  const auto options = std::make_shared<KeyCommandOptions>();
  CLI::App& group = get_command_group(app, "key", "Manage a member's delegated keys");
  CLI::App& add = *group.add_subcommand("add", "Give a key roles and limits");
  CLI::App& list = *group.add_subcommand("list", "List the delegated keys");
  CLI::App& revoke = *group.add_subcommand("revoke", "End a key's rights for good");
  CLI::App& submit = *group.add_subcommand("submit", "Send a saved change with its approval");
  CLI::App& resume =
      *group.add_subcommand("resume", "Let the delegated keys act again after a disaster recovery");
  add_grant_options(add, *options);
  revoke.add_option("KEY", options->name, "The key's name or public key")->required();
  revoke.add_flag("--compromised", options->is_compromised,
                  "Also cancel the open payments that it has signed or approved");
  submit.add_option("REQUEST_FILE", options->input_path, "The --output of `add` or `revoke`")->required();
  submit.add_option("--approval", options->approval, "The token of `lemark approve key-change`")->required();
  for (CLI::App* command : {&add, &revoke})
    add_output_option(*command, "--output", options->output_path, "Only save the change, for its approval");
  for (CLI::App* command : {&add, &revoke, &submit, &resume}) {
    add_output_option(*command, "--receipt", options->receipt_path, "File to save the receipt to",
                      OutputKind::receipt);
    command->footer("Exit status: 0 if the change is applied, 3 if it is rejected.");
  }
  for (CLI::App* command : {&add, &list, &revoke, &submit, &resume}) {
    command->add_option("--member", options->member, "The keys' owner (default: the owner of the key)");
    add_connection_options(*command, options->connection);
    add_json_option(*command, options->use_json);
  }
  add.callback([options] { run_add_command(*options); });
  list.callback([options] { run_list_command(*options); });
  revoke.callback([options] { run_revoke_command(*options); });
  submit.callback([options] { run_submit_command(*options); });
  resume.callback([options] { run_resume_command(*options); });
  add_approve_commands(get_command_group(app, "approve", "Approve what another key will send, offline"));
}

}  // namespace lemark
