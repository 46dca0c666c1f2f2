#include "tools/bench/commands.h"

#include "tools/bench/bench.h"
#include "tools/common/local_origin.h"
#include "tools/common/output_option.h"
#include "tools/common/validator_address.h"

namespace lemark {
namespace {

// The first of `names` is the default. Their order is that of the enumerators.
template <typename Enum>
void add_enum_option(CLI::App& command, const std::string& name, Enum& value,
                     const std::vector<std::string>& names, const std::string& description) {
  const auto store_value = [&value, names](const std::string& text) {
    value = static_cast<Enum>(std::ranges::find(names, text) - names.begin());
  };
  command.add_option_function<std::string>(name, store_value, description)
      ->check(CLI::IsMember(names))
      ->default_str(names.front());
}

}  // namespace

void register_bench_commands(CLI::App& app) {
  auto options = std::make_shared<BenchOptions>();
  CLI::App& command = *app.add_subcommand("bench", "Offer open-loop load, and check every answer");
  add_bounded_option(command, "--rate", options->rate, 0.01, 1e8, "Transfers per second");
  add_bounded_option(command, "--duration", options->duration_seconds, 0.001, max_bench_seconds, "Seconds");
  add_enum_option(command, "--payload", options->payload_kind, {"xml", "random"},
                  "pacs.008 messages, or incompressible bytes");
  add_bounded_option(command, "--payload-bytes", options->payload_bytes, 0, max_payload_bytes,
                     "Size of each payload");
  add_bounded_option(command, "--transfers-per-signature", options->transfers_per_signature, 1,
                     max_batch_transfer_count, "Most transfers in a signed batch");
  command.add_flag("--uncompressed", options->send_uncompressed, "Do not compress batches in the client");
  add_bounded_option(command, "--pipeline-depth", options->pipeline_depth, 1, 1024,
                     "Partial batches per connection and commit latency");
  add_bounded_option(command, "--read-fraction", options->read_fraction, 0.0, 0.9999,
                     "Share of reads among all requests; they are in addition to --rate");
  add_enum_option(command, "--read-kind", options->read_kind, {"mixed", "balance", "status", "receipt"},
                  "What reads ask for; mixed is half balance and half status");
  add_bounded_option(command, "--accounts", options->account_count, 2, 100'000'000,
                     "New accounts to open and fund before the run");
  add_bounded_option(command, "--connections", options->connection_count, 0, 100'000,
                     "Submitting connections in all, at least one per member");
  add_bounded_option(command, "--threads", options->thread_count, 0, 256,
                     "Client threads; 0 derives the count from the rate");
  command.add_option("--members", options->member_names, "Members to act as (default: all that have a key)")
      ->delimiter(',');
  command.add_option("--workload", options->workload_path, "JSON Lines schedule to replay instead")
      ->check(CLI::ExistingFile);
  add_output_option(command, "--record", options->record_path, "File to save every request and answer to");
  add_output_option(command, "--plot", options->plot_path, "SVG file to plot latency over time to");
  add_validator_option(command, options->validator_address);
  command.add_flag("--allow-partial", options->allow_partial,
                   "Do not fail if trace events are lost during the run, as with a power loss");
  add_connection_options(command, options->connection);
  const CLI::Option* real_funds =
      command.add_flag("--move-real-funds")
          ->description(
              "Required unless `cluster up` created the ledger; the load debits settlement accounts");
  add_json_option(command, options->use_json);
  command.footer(
      "Fails after a miss, a wrong answer, or a violation or lost trace tail that the validator reports.");
  command.callback([options, real_funds] {
    const std::string origin = load_history(options->connection).get_genesis().origin;
    if (!origin.starts_with(local_origin_prefix) && real_funds->count() == 0) {
      throw_error(ErrorCode::invalid_argument,
                  "bench would move members' funds on {} and open accounts that cannot be closed; "
                  "on a test ledger, add --move-real-funds",
                  origin);
    }
    if (!run_bench(*options)) throw CLI::RuntimeError(1);
  });
}

}  // namespace lemark
