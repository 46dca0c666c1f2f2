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

void add_traffic_options(CLI::App& command, BenchOptions& options) {
  add_enum_option(command, "--traffic", options.traffic, {"custom", "bank", "batched"},
                  "Changes the defaults. batched: independent members, 1,000,000 accounts, UUID references, "
                  "identities, confirmed reads. bank: also one "
                  "signature per transfer, 2,000 connections, mixed payloads, bursts and resubmission");
  command.add_flag("--independent-members", options.has_independent_members,
                   "Members share no verified certificates or knowledge of the replicas");
  command.add_flag("--uuid-references", options.has_uuid_references,
                   "References are UUIDs, which execution checks against the whole history");
  command.add_flag("--identities", options.has_identities,
                   "Each transfer signs the identity of a pacs.008 with its own message ID");
  command.add_flag("--confirm-reads", options.confirms_reads,
                   "A second replica confirms each read, as in the client libraries");
  add_bounded_option(command, "--burst-factor", options.burst_factor, 1, 1000,
                     "Multiplies each member's rate in a tenth of the 100 ms slots; the mean stays --rate");
  add_bounded_option(command, "--resubmit-interval", options.resubmit_seconds, 0, 3600,
                     "Seconds until an unanswered transfer is sent again and its status polled; 0 for never");
  add_bounded_option(command, "--max-resubmit-ratio", options.max_resubmit_ratio, 0, 1e6,
                     "Limits a member's resubmissions per second to this multiple of its rate");
  command.add_option("--congestion-control", options.uses_congestion_control,
                     "With false, clients do not slow down under overload, like those of other libraries. "
                     "It implies --share-requests false");
  command.add_option("--share-requests", options.shares_requests,
                     "With false, every resubmission and status poll is sent, as from separate processes");
  add_bounded_option(command, "--surge-rate", options.surge_rate, 0, 1e8,
                     "Further transfers per second during the surge");
  add_bounded_option(command, "--surge-start", options.surge_start_seconds, 0, max_bench_seconds,
                     "Seconds until the surge");
  add_bounded_option(command, "--surge-duration", options.surge_duration_seconds, 0, max_bench_seconds,
                     "Seconds of the surge");
  command.add_option("--surge-member", options.surge_member,
                     "The member that sends the surge (default: all)");
  add_bounded_option(command, "--bulk-transfers", options.bulk_transfer_count, 0, 1'000'000,
                     "Transfers in each bulk file, which one member submits at once in addition to --rate");
  add_bounded_option(command, "--bulk-interval", options.bulk_interval_seconds, 0.01, max_bench_seconds,
                     "Seconds between bulk files");
  command.add_flag(
      "--ledger-wide", options.is_ledger_wide,
      "Rates, accounts and connections are totals of all members; send only the part of --members");
  command.add_flag(
      "--coordinated", options.is_coordinated,
      "Wait for a line on standard input before and after the load, and report histogram buckets");
}

void apply_traffic_defaults(const CLI::App& command, BenchOptions& options) {
  const auto set_default = [&]<typename Value>(const char* name, Value& value,
                                               std::type_identity_t<Value> default_value) {
    if (command.count(name) == 0) value = default_value;
  };
  if (options.traffic == Traffic::custom) return;
  options.has_independent_members = true;
  set_default("--accounts", options.account_count, 1'000'000);
  set_default("--uuid-references", options.has_uuid_references, true);
  set_default("--identities", options.has_identities, true);
  set_default("--confirm-reads", options.confirms_reads, true);
  if (options.traffic != Traffic::bank) return;
  set_default("--transfers-per-signature", options.transfers_per_signature, 1);
  set_default("--connections", options.connection_count, 2000);
  set_default("--payload", options.payload_kind, PayloadKind::mixed);
  set_default("--burst-factor", options.burst_factor, 3);
  set_default("--resubmit-interval", options.resubmit_seconds, 0.3);
}

}  // namespace

void register_bench_commands(CLI::App& app) {
  auto options = std::make_shared<BenchOptions>();
  CLI::App& command = *app.add_subcommand("bench", "Offer open-loop load, and check every answer");
  add_bounded_option(command, "--rate", options->rate, 0.01, 1e8, "Transfers per second");
  add_bounded_option(command, "--duration", options->duration_seconds, 0.001, max_bench_seconds, "Seconds");
  add_enum_option(command, "--payload", options->payload_kind, {"xml", "random", "mixed"},
                  "pacs.008 messages, incompressible bytes, or half of each in varied sizes");
  add_bounded_option(command, "--payload-bytes", options->payload_bytes, 0, max_payload_bytes,
                     "Size of each payload, or the mean size if mixed");
  add_bounded_option(command, "--transfers-per-signature", options->transfers_per_signature, 1,
                     max_batch_transfer_count, "Most transfers in a signed batch");
  command.add_flag("--uncompressed", options->send_uncompressed, "Do not compress batches in the client");
  add_bounded_option(command, "--pipeline-depth", options->pipeline_depth, 1, 1024,
                     "Partial batches per connection and commit latency");
  add_bounded_option(command, "--read-fraction", options->read_fraction, 0.0, 0.9999,
                     "Share of reads among all requests; they are in addition to --rate");
  add_enum_option(command, "--read-kind", options->read_kind,
                  {"mixed", "balance", "status", "receipt", "old-receipt"},
                  "What reads ask for; mixed is half balance and half status");
  add_bounded_option(command, "--accounts", options->account_count, 2, 100'000'000,
                     "New accounts to open and fund before the run");
  add_bounded_option(command, "--connections", options->connection_count, 0, 100'000,
                     "Submitting connections in all, at least one per member");
  add_bounded_option(command, "--threads", options->thread_count, 0, 256,
                     "Client threads in all; 0 derives the count from the rate");
  command.add_option("--members", options->member_names, "Members to act as (default: all that have a key)")
      ->delimiter(',');
  add_traffic_options(command, *options);
  command.add_option("--workload", options->workload_path, "JSON Lines schedule to replay instead")
      ->check(CLI::ExistingFile);
  command
      .add_flag(
          "--feeds", options->follows_feeds,
          "Every member follows its incoming payments with their payloads. Reports the latency from the "
          "scheduled send; several processes need synchronized clocks")
      ->excludes("--workload");
  add_output_option(command, "--record", options->record_path, "File to save every request and answer to");
  add_output_option(command, "--plot", options->plot_path, "SVG file to plot latency over time to");
  add_validator_option(command, options->validator_address);
  command
      .add_option("--metrics", options->metrics_addresses,
                  "host:port of each replica's /metrics (default: those of the cluster in --directory)")
      ->delimiter(',');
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
  command.callback([options, real_funds, &command] {
    apply_traffic_defaults(command, *options);
    const std::string origin = load_configurations(options->connection).get_genesis().origin;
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
