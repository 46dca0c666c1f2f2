#include "tools/submit/reconcile_command.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <CLI/CLI.hpp>

#include "api/reference.h"
#include "common/sort_unique.h"
#include "io/file_system.h"
#include "payments/payment_import.h"
#include "tools/common/connect.h"

namespace lemark {
namespace {

struct ReconcileOptions {
  ConnectionOptions connection;
  std::string member;
  std::filesystem::path references_path;
};

// A line that differs from its reference would leave that one payable, so a table or a quotation is refused.
std::vector<std::string> read_reference_lines(const std::filesystem::path& path) {
  const Bytes content = read_file(get_posix_file_system(), path);
  std::string text(to_string_view(content));
  text = std::string(absl::StripPrefix(text, "\xEF\xBB\xBF"));
  std::vector<std::string> references;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(text, absl::ByAnyChar("\r\n")))) {
    std::string reference = normalize_reference(line);
    if (reference.empty()) continue;
    const auto is_control = [](unsigned char character) { return character < ' '; };
    if (std::ranges::any_of(reference, is_control) || reference.find_first_of(",;\"") != std::string::npos) {
      throw_error(
          ErrorCode::invalid_argument,
          "{}: reference {} has a comma, a semicolon, a quotation mark or a control character; expected "
          "UTF-8 with one reference per line",
          path.string(), references.size() + 1);
    }
    references.push_back(std::move(reference));
  }
  sort_unique(references);
  return references;
}

void run_reconciliation(const ReconcileOptions& options) {
  const std::vector<std::string> references = read_reference_lines(options.references_path);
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
                  "File with the member's references of the lost ranges, one per line")
      ->required()
      ->check(CLI::ExistingFile);
  command.footer(
      "Run it once per member after a recovery with a lost range. It moves no money, and can be repeated.");
  command.callback([options] { run_reconciliation(*options); });
}

}  // namespace lemark
