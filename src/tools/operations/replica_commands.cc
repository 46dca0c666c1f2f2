
#include <set>

#include "tools/common/table.h"
#include "tools/common/wait_until.h"
#include "tools/operations/commands.h"
#include "tools/operations/stop_check.h"

namespace lemark {
namespace {

struct ReplicaCommandOptions {
  ConnectionOptions connection;
  std::string replica_name;
  std::vector<std::string> replica_names;
  bool is_forced = false;
  bool use_json = false;
};

void print_result(const ReplicaCommandOptions& options, const Json& report, std::string_view text) {
  if (options.use_json) return print_json(report);
  fmt::print("{}\n", text);
}

void run_list(const ReplicaCommandOptions& options) {
  const Json replicas = describe_replicas(OperatorClient(options.connection).fetch_reports());
  if (options.use_json) return print_json({{"replicas", replicas}});
  print_table(replicas, {"id", "site", "role", "term", "commit_index", "lag_entry_count", "is_draining",
                         "version", "health_detail"});
}

void run_transfer_leadership(const ReplicaCommandOptions& options) {
  const OperatorClient client(options.connection);
  const ReplicaId target =
      options.replica_name.empty() ? no_replica : client.find_replica(options.replica_name);
  ReplicaId new_leader = no_replica;
  wait_until(options.connection.get_timeout(), [&]() -> std::string {
    const auto reports = client.fetch_reports();
    const ReplicaReport* leader = find_leader(reports);
    if (leader == nullptr) return "no reachable replica leads";
    new_leader = client.hand_over_leadership(leader->record.id, target);
    const bool is_done = target == no_replica ? new_leader != no_replica : new_leader == target;
    return is_done ? "" : "another replica won the election";
  });
  print_result(options, {{"leader", format_replica_name(new_leader)}}, fmt::format("r{} leads", new_leader));
}

std::string format_stop_check(const StopCheck& check) {
  std::string text =
      fmt::format("{} to stop: {} healthy voters remain, and a majority is {}",
                  check.is_safe() ? "Safe" : "Not safe", check.remaining_count, check.majority_count);
  for (const std::string& reason : check.exclusion_reasons) text += "\n  " + reason;
  return text;
}

void run_check_stop(const ReplicaCommandOptions& options) {
  const OperatorClient client(options.connection);
  ReplicaSet stopping = 0;
  for (const std::string& name : options.replica_names) stopping |= to_replica_set(client.find_replica(name));
  const StopCheck check = check_stop(client, stopping);
  print_result(options,
               {{"is_safe", check.is_safe()},
                {"remaining_count", check.remaining_count},
                {"majority_count", check.majority_count},
                {"exclusion_reasons", check.exclusion_reasons}},
               format_stop_check(check));
  if (!check.is_safe()) throw CLI::RuntimeError(1);
}

void run_drain(const ReplicaCommandOptions& options) {
  const OperatorClient client(options.connection);
  const ReplicaId id = client.find_replica(options.replica_name);
  if (!options.is_forced) {
    const StopCheck check = check_stop(client, to_replica_set(id));
    if (!check.is_safe())
      throw_error(ErrorCode::unavailable, "{}\n--force drains anyway", format_stop_check(check));
  }
  client.set_draining(id, true);
  wait_until(options.connection.get_timeout(), [&]() -> std::string {
    const auto statistics = client.fetch_statistics(id);
    if (statistics.status().role() == "leader") return "the replica still leads";
    return statistics.active_request_count() > 0 ? "the replica has unanswered requests" : "";
  });
  print_result(options, {{"id", options.replica_name}, {"is_draining", true}},
               fmt::format("r{} is drained", id));
}

void run_confirm_state(const ReplicaCommandOptions& options) {
  const OperatorClient client(options.connection);
  std::set<ReplicaId> replicas;
  for (const std::string& name : options.replica_names) replicas.insert(client.find_replica(name));
  std::vector<std::string> confirmed_names;
  std::vector<std::string> lines;
  std::vector<std::string> failures;
  for (const ReplicaId id : replicas) {
    const Result<bool> result = capture_error([&] { return client.confirm_signer_state(id); });
    if (const auto* error = std::get_if<Error>(&result)) {
      failures.push_back(fmt::format("r{} is not confirmed: {}", id, error->what()));
      continue;
    }
    const bool was_unconfirmed = std::get<bool>(result);
    if (was_unconfirmed) confirmed_names.push_back(format_replica_name(id));
    lines.push_back(fmt::format(
        "r{} {}", id,
        was_unconfirmed ? "is confirmed" : "is unchanged: its state is confirmed already, or lost"));
  }
  print_result(options, {{"confirmed", confirmed_names}}, fmt::format("{}", fmt::join(lines, "\n")));
  if (!failures.empty()) throw_error(ErrorCode::unavailable, "{}", fmt::join(failures, "; "));
}

void run_resume(const ReplicaCommandOptions& options) {
  const OperatorClient client(options.connection);
  const ReplicaId id = client.find_replica(options.replica_name);
  client.set_draining(id, false);
  print_result(options, {{"id", options.replica_name}, {"is_draining", false}},
               fmt::format("r{} serves clients again", id));
}

}  // namespace

void add_replica_commands(CLI::App& app) {
  CLI::App& group = get_command_group(app, "replica", "Inspect and drain replicas, as an operator");
  const auto options = std::make_shared<ReplicaCommandOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               void (*run_command)(const ReplicaCommandOptions&)) {
    CLI::App* command = group.add_subcommand(name, description);
    add_connection_options(*command, options->connection);
    add_json_option(*command, options->use_json);
    return command->callback([options, run_command] { run_command(*options); });
  };
  add_command("list", "Show each replica's role, lag, version and health", run_list);
  add_command("transfer-leadership", "Make another replica the leader", run_transfer_leadership)
      ->add_option("--to", options->replica_name, "The new leader (default: the most advanced follower)");
  add_command("check-stop", "Exit with 0 if a majority remains without these replicas", run_check_stop)
      ->add_option("--replica", options->replica_names, "One or more replicas, such as r0")
      ->required();
  CLI::App* drain = add_command("drain", "Move leadership and clients away from a replica", run_drain);
  drain->add_option("--replica", options->replica_name, "The replica, such as r0")->required();
  drain->add_flag("--force", options->is_forced, "Drain even if check-stop fails");
  CLI::App* confirm =
      add_command("confirm-state", "Let a bare majority resume after a reboot", run_confirm_state);
  confirm->add_option("--replica", options->replica_names, "One or more replicas, such as r0")->required();
  confirm->add_flag("--no-disk-was-restored")
      ->description(
          "State that no disk of these replicas was reverted to an earlier time. If one was, receipted "
          "transfers can be lost")
      ->required()
      ->disable_flag_override();
  add_command("resume", "End the draining of a replica", run_resume)
      ->add_option("--replica", options->replica_name, "The replica, such as r0")
      ->required();
}

}  // namespace lemark
