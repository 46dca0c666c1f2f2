#include "tools/submit/reconcile_command.h"

#include <CLI/CLI.hpp>

#include "common/file.h"
#include "payments/payment_import.h"
#include "payments/reference_list.h"
#include "tools/common/connect.h"

namespace lemark {
namespace {

constexpr size_t max_list_bytes = size_t{4} << 30;

struct ReconcileOptions {
  ConnectionOptions connection;
  std::string member;
  std::filesystem::path references_path;
  bool is_verbatim = false;
};

// The path can be a pipe.
std::vector<std::string> read_references(const ReconcileOptions& options) {
  const std::string content = read_text_file(options.references_path, max_list_bytes);
  try {
    return parse_reference_list(content, options.is_verbatim);
  } catch (const Error& error) {
    throw_error(error.get_code(), "{}: {}", options.references_path.string(), error.what());
  }
}

void run_reconciliation(const ReconcileOptions& options) {
  const std::vector<std::string> references = read_references(options);
  const auto client = connect_member(options.connection, options.member);
  reconcile_lost_ranges(*client, references);
  fmt::print("{} has reconciled the lost ranges. The {} listed references never pay again.\n",
             client->get_name(), references.size());
}

}  // namespace

void register_reconcile_command(CLI::App& app) {
  const auto options = std::make_shared<ReconcileOptions>();
  CLI::App& command =
      *app.add_subcommand("reconcile", "Supply the references that a disaster recovery has lost");
  add_connection_options(command, options->connection);
  command.add_option("--member", options->member, "Member whose key signs; required with --directory");
  command
      .add_option("--references", options->references_path,
                  "CSV file with one column: the member's references of the lost ranges")
      ->required()
      ->check(CLI::ExistingFile);
  command.add_flag("--verbatim", options->is_verbatim,
                   "Take each value as a reference, even if it resembles a table's row or has markup");
  command.footer(
      "Run it once per member after a recovery with a lost range. It moves no money, and can be repeated.");
  command.callback([options] { run_reconciliation(*options); });
}

}  // namespace lemark
