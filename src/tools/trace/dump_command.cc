#include "model/event_text.h"
#include "presentation/formats.h"
#include "tools/trace/commands.h"
#include "tools/trace/merged_reader.h"

namespace lemark {
namespace {

struct DumpOptions {
  std::filesystem::path directory;
  std::vector<std::string> step_names;
  bool use_json = false;
};

Json describe_stamp(const Stamp& stamp) {
  return {{"incarnation", fmt::format("{:016x}", stamp.incarnation)},
          {"sequence", stamp.sequence},
          {"lamport_time", stamp.lamport_time}};
}

Json describe_record(ReplicaId replica, const TraceRecord& record) {
  const TraceEvent& event = record.event;
  const StateSummary& state = event.state;
  Json json{{"time", format_timestamp(record.wall_time)},
            {"replica", format_replica_name(replica)},
            {"step", format_step_name(event.step)},
            {"arguments", Json::object()},
            {"stamp", describe_stamp(event.stamp)},
            {"state",
             {{"role", format_role(state.role)},
              {"term", state.term.get_number()},
              {"vote", state.vote == no_replica ? Json() : Json(format_replica_name(state.vote))},
              {"last_index", state.last_index},
              {"durable_index", state.durable_index},
              {"commit_index", state.commit_index}}}};
  for (size_t index = 0; index < event.argument_count; ++index) {
    json["arguments"][get_argument_name(event.step, index)] = event.arguments[index];
  }
  if (event.cause.sender != no_replica) {
    json["cause"] = {{"sender", format_replica_name(event.cause.sender)},
                     {"stamp", describe_stamp(event.cause.stamp)}};
  }
  return json;
}

void run_dump_command(const DumpOptions& options) {
  std::vector<Step> steps;
  for (const std::string& name : options.step_names) steps.push_back(parse_step_name(name));
  MergedTraceReader reader(options.directory);
  while (const std::optional<ReplicaStep> step = reader.read_step()) {
    const auto& [replica, record] = *step;
    if (!steps.empty() && std::ranges::count(steps, record.event.step) == 0) continue;
    fmt::print("{}\n", options.use_json ? describe_record(replica, record).dump()
                                        : fmt::format("{} r{} {}", format_timestamp(record.wall_time),
                                                      replica, format_event(record.event)));
  }
}

}  // namespace

void add_trace_dump_command(CLI::App& parent) {
  auto options = std::make_shared<DumpOptions>();
  CLI::App& command =
      *parent.add_subcommand("dump", "Print one line per event, in the order of the replicas' clocks");
  command
      .add_option("directory", options->directory,
                  "All traces, such as D/traces, or one, such as D/traces/r0")
      ->required()
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--step", options->step_names, "Print only these steps, such as become_leader,truncate_log")
      ->delimiter(',');
  command.add_flag("--json", options->use_json, "Print JSON Lines");
  command.callback([options] { run_dump_command(*options); });
}

}  // namespace lemark
