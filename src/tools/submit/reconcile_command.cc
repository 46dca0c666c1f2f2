#include "tools/submit/reconcile_command.h"

#include <CLI/CLI.hpp>
#include <sstream>

#include "api/reference.h"
#include "common/sort_unique.h"
#include "common/text.h"
#include "io/file_system.h"
#include "payments/csv_parser.h"
#include "payments/payment_import.h"
#include "tools/common/connect.h"

namespace lemark {
namespace {

struct ReconcileOptions {
  ConnectionOptions connection;
  std::string member;
  std::filesystem::path references_path;
};

std::vector<std::string> parse_single_column(const std::string& text, char delimiter,
                                             const std::filesystem::path& path) {
  const auto refuse_line = [&](uint64_t line_number) {
    throw_error(
        ErrorCode::invalid_argument,
        "{}: line {} is not one reference of at most {} printable ASCII characters; quote a reference "
        "with a comma, a semicolon or a quotation mark as in CSV",
        path.string(), line_number, max_reference_bytes);
  };
  std::istringstream input(text);
  TextChunkReader reader(input);
  CsvParser parser(delimiter, 1);
  std::vector<std::string> references;
  for (bool is_at_end = false; !is_at_end;) {
    const std::string chunk = reader.read_chunk();
    is_at_end = chunk.empty();
    for (const CsvRow& row : parser.parse_chunk(chunk)) {
      std::string reference = normalize_reference(row.fields.front());
      if (row.fields.size() > 1 || reference.size() > max_reference_bytes || !is_printable_ascii(reference))
        refuse_line(row.line_number);
      if (!reference.empty()) references.push_back(std::move(reference));
    }
    if (parser.has_failed()) refuse_line(parser.get_line_number());
  }
  return references;
}

// A table's row is not its reference, which would stay payable. So the file must have one column with either
// delimiter.
std::vector<std::string> read_reference_lines(const std::filesystem::path& path) {
  const std::string text(to_string_view(read_file(get_posix_file_system(), path)));
  parse_single_column(text, ';', path);
  std::vector<std::string> references = parse_single_column(text, ',', path);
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
                  "CSV file with one column: the member's references of the lost ranges")
      ->required()
      ->check(CLI::ExistingFile);
  command.footer(
      "Run it once per member after a recovery with a lost range. It moves no money, and can be repeated.");
  command.callback([options] { run_reconciliation(*options); });
}

}  // namespace lemark
