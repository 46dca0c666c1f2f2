#include "tools/submit/import_command.h"

#include <CLI/CLI.hpp>

#include "payments/payment_import.h"
#include "presentation/formats.h"
#include "tools/common/connect.h"
#include "tools/common/progress_line.h"

namespace lemark {
namespace {

struct ImportOptions {
  ConnectionOptions connection;
  std::string member;
  LogIndex first_index = 1;
  bool use_json = false;
};

ImportProgress import_with_progress(Client& client, LogIndex first_index) {
  ProgressLine line;
  return import_payments(client, first_index, [&line](const ImportProgress& progress) {
    line.update_text(
        fmt::format("{} payments imported, before index {}", progress.imported_count, progress.next_index));
  });
}

void run_import(const ImportOptions& options) {
  const auto client = connect_member(options.connection, options.member);
  const ImportProgress result = import_with_progress(*client, options.first_index);
  if (options.use_json)
    return print_json({{"imported_count", result.imported_count},
                       {"unreadable_count", result.unreadable_count},
                       {"next_index", result.next_index}});
  fmt::print("Imported {} payments of {}. A later import can start with --from-index {}.\n",
             result.imported_count, client->get_name(), result.next_index);
  if (result.unreadable_count == 0) return;
  fmt::print(
      "{} of them have a payload that is not one readable transaction. Each stops every later transaction of "
      "its amount that has a flag or may repeat a part of that payload, until --confirm-new names that "
      "one.\n",
      result.unreadable_count);
}

}  // namespace

void register_import_command(CLI::App& app) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App& command =
      *app.add_subcommand("import-payments", "Protect a member's earlier ISO 20022 payments against resends");
  add_connection_options(command, options->connection);
  command.add_option("--member", options->member, "Member whose key signs; required with --directory");
  command
      .add_option("--from-index", options->first_index, "Skip the earlier entries, because they are imported")
      ->check(CLI::PositiveNumber);
  add_json_option(command, options->use_json);
  command.footer(
      "Run it once per member after format version 4 has become active. It moves no money, and can be "
      "repeated.");
  command.callback([options] { run_import(*options); });
}

}  // namespace lemark
