#include <deque>

#include "model/event_text.h"
#include "tools/common/formats.h"
#include "tools/trace/commands.h"
#include "trace/trace_reader.h"
#include "validator/directory_validation.h"

namespace lemark {
namespace {

constexpr size_t chunk_bytes = size_t{64} << 10;

struct DumpOptions {
  std::filesystem::path directory;
  std::vector<std::string> step_names;
  bool use_json = false;
};

class RecordSource : public TraceConsumer {
 public:
  explicit RecordSource(const std::filesystem::path& directory) : reader_(directory, {}) {}

  // Returns nullptr at the end of the trace. Damage is thrown once the records before it are consumed.
  const TraceRecord* peek_record() {
    while (records_.empty() && !is_finished_) {
      try {
        const TraceChunk chunk = reader_.read_chunk(chunk_bytes);
        is_finished_ = chunk.records.empty();
        decoder_.decode_chunk(chunk, *this);
      } catch (const Error&) {
        damage_ = std::current_exception();
        is_finished_ = true;
      }
    }
    if (records_.empty() && damage_) std::rethrow_exception(damage_);
    return records_.empty() ? nullptr : &records_.front();
  }
  void pop_record() { records_.pop_front(); }
  ReplicaId get_replica() const { return decoder_.get_header().replica; }

  void consume_record(const TraceRecord& record) override { records_.push_back(record); }

 private:
  TraceReader reader_;
  TraceDecoder decoder_;
  std::deque<TraceRecord> records_;
  std::exception_ptr damage_;
  bool is_finished_ = false;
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
              {"term", state.term},
              {"vote", state.vote == no_replica ? Json() : Json(fmt::format("r{}", state.vote))},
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

std::vector<RecordSource> open_sources(const std::filesystem::path& directory) {
  std::vector<RecordSource> sources;
  if (!list_segments(directory).empty()) {
    sources.emplace_back(directory);
    return sources;
  }
  for (const auto& [replica, path] : find_trace_directories(directory)) sources.emplace_back(path);
  return sources;
}

void run_dump_command(const DumpOptions& options) {
  std::vector<Step> steps;
  for (const std::string& name : options.step_names) steps.push_back(parse_step_name(name));
  std::vector<RecordSource> sources = open_sources(options.directory);
  while (true) {
    std::erase_if(sources, [](RecordSource& source) { return source.peek_record() == nullptr; });
    if (sources.empty()) return;
    RecordSource* earliest = &sources.front();
    for (RecordSource& source : sources) {
      if (source.peek_record()->wall_time < earliest->peek_record()->wall_time) earliest = &source;
    }
    const TraceRecord& record = *earliest->peek_record();
    if (steps.empty() || std::ranges::count(steps, record.event.step) > 0) {
      fmt::print("{}\n", options.use_json ? describe_record(earliest->get_replica(), record).dump()
                                          : fmt::format("{} r{} {}", format_timestamp(record.wall_time),
                                                        earliest->get_replica(), format_event(record.event)));
    }
    earliest->pop_record();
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
