#include "common/file.h"
#include "governance/configuration_editor.h"
#include "ledger/configuration_state.h"
#include "receipt/weak_keys.h"
#include "tools/governance/commands.h"
#include "tools/governance/configuration_report.h"
#include "tools/governance/currency_digits.h"

namespace lemark {
namespace {

struct AssembleOptions {
  Configuration draft;
  std::vector<std::filesystem::path> public_paths;
  std::vector<std::string> currencies;
  std::vector<std::string> debit_caps;
  std::filesystem::path output_path;
  bool allow_nonstandard_digits = false;
  bool use_json = false;
};

struct ShowOptions {
  std::filesystem::path genesis_path;
  bool use_json = false;
};

void run_assemble_command(const AssembleOptions& options) {
  Configuration draft = options.draft;
  for (const std::string& text : options.currencies) draft.currencies.push_back(parse_currency_option(text));
  add_records(draft, load_public_files(options.public_paths));
  for (const std::string& text : options.debit_caps) set_debit_cap(draft, text);
  const Configuration genesis = assemble_genesis(std::move(draft));
  if (!options.allow_nonstandard_digits) reject_nonstandard_digits(genesis.currencies);
  create_new_file(options.output_path, format_genesis(genesis), public_file_mode);
  if (options.use_json) return print_json(describe_configuration(genesis));
  fmt::print("Wrote {}. Every party confirms this digest with `lemark genesis show`:\n{}\n",
             options.output_path.string(), to_hex(compute_configuration_digest(genesis)));
}

void run_genesis_show_command(const ShowOptions& options) {
  const Configuration genesis = load_genesis(options.genesis_path);
  // An existing ledger's digest is needed even if it has a weak key.
  print_configuration(genesis, options.use_json);
  reject_weak_keys(genesis);
}

}  // namespace

void add_genesis_assemble_command(CLI::App& parent) {
  auto options = std::make_shared<AssembleOptions>();
  CLI::App& command =
      *parent.add_subcommand("assemble", "Build genesis.toml from the public files of `lemark keygen`");
  command.add_option("files", options->public_paths, "The public files of all replicas and parties")
      ->required();
  command
      .add_option("--origin", options->draft.origin,
                  "The ledger's unique name, such as settlement.example/ledger")
      ->required();
  command
      .add_option("--governor-threshold", options->draft.governor_threshold,
                  "How many governors must sign a change")
      ->required();
  command.add_option("--currency", options->currencies, "CODE:MINOR_DIGITS, such as EUR:2; repeatable")
      ->required()
      ->allow_extra_args(false);
  command
      .add_option("--debit-cap", options->debit_caps,
                  "[MEMBER:]CODE=AMOUNT; repeatable, later ones override; default 0")
      ->allow_extra_args(false);
  command
      .add_option("--duplicate-window", options->draft.duplicate_window_seconds,
                  "Seconds for which a reference is retained")
      ->capture_default_str();
  options->draft.rules_version = max_rules_version;
  command
      .add_option("--rules-version", options->draft.rules_version,
                  "Execution rules; programs of release 1.2.0 have only 1")
      ->check(CLI::Range(uint32_t{1}, max_rules_version))
      ->capture_default_str();
  command.add_flag("--allow-nonstandard-digits", options->allow_nonstandard_digits,
                   "Accept a new currency whose minor digits differ from ISO 4217");
  command.add_option("--output", options->output_path, "The file to create")->required();
  add_json_option(command, options->use_json);
  command.callback([options] { run_assemble_command(*options); });
}

void add_genesis_show_command(CLI::App& parent) {
  auto options = std::make_shared<ShowOptions>();
  CLI::App& command =
      *parent.add_subcommand("show", "Validate genesis.toml, and print its digest and records");
  command.add_option("file", options->genesis_path, "The genesis file")->required();
  add_json_option(command, options->use_json);
  command.callback([options] { run_genesis_show_command(*options); });
}

}  // namespace lemark
