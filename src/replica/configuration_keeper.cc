#include "replica/configuration_keeper.h"

#include <spdlog/spdlog.h>

#include "replica/leader_monitor.h"
#include "replica/signer_keeper.h"

namespace lemark {
namespace {

// In election timeouts.
constexpr int removal_notice_duration = 3;

}  // namespace

std::filesystem::path get_saved_history_path(const std::filesystem::path& signer_directory) {
  return signer_directory / "history.txt";
}

ConfigurationHistory load_known_history(FileSystem& file_system, const ReplicaOptions& options) {
  ConfigurationHistory history =
      options.configuration_history.value_or(ConfigurationHistory(options.genesis));
  const std::filesystem::path path = get_saved_history_path(options.signer_directory);
  if (!file_system.has_path(path)) return history;
  try {
    ConfigurationHistory saved = parse_history(options.genesis, to_string_view(read_file(file_system, path)));
    if (saved.get_latest().number > history.get_latest().number) return saved;
  } catch (const Error& error) {
    spdlog::warn("ignored {}: {}", path.string(), error.what());
  }
  return history;
}

const ReplicaRecord& get_current_replica(const ConfigurationHistory& history, ReplicaId id) {
  if (const ReplicaRecord* record = history.get_latest().find_replica(id)) return *record;
  throw_error(ErrorCode::invalid_argument, "r{} is not in configuration {}: {}", id,
              history.get_latest().number,
              contains_replica(history.get_used_replicas(), id)
                  ? "governors have removed it"
                  : "it needs a history that was exported after governors added it");
}

ConfigurationKeeper::ConfigurationKeeper(ReplicaContext& context) : context_(context) {
  adopt_history(std::make_shared<const ConfigurationHistory>(
      load_known_history(context.environment.get_file_system(), context.options)));
  get_current_replica(*history_, context.get_self());
}

void ConfigurationKeeper::adopt_history(std::shared_ptr<const ConfigurationHistory> history) {
  history_ = std::move(history);
  replicas_ = history_->get_latest().get_replica_set();
}

void ConfigurationKeeper::follow_ledger() {
  const SharedConfigurationState& state = context_.ledger.get_configuration_state();
  // Even an uncommitted configuration entry holds a valid link, so a rollback never shortens the history.
  if (state->configuration.number > history_->get_latest().number) adopt_history({state, &state->history});
}

void ConfigurationKeeper::request_history(ReplicaId peer) {
  Duration& next_request_time = next_request_times_.at(peer);
  if (context_.get_time() < next_request_time) return;
  next_request_time = context_.get_time() + context_.options.heartbeat_interval;
  context_.send_message(peer, ConfigurationRequest{history_->get_latest().number + 1});
}

void ConfigurationKeeper::handle_message(const Cause& cause, const ConfigurationRequest& message) {
  if (message.first_number == 0 || message.first_number > history_->get_latest().number) return;
  context_.send_message(cause.sender,
                        ConfigurationReply{message.first_number, history_->get_page(message.first_number)});
}

void ConfigurationKeeper::handle_message(const Cause& /*cause*/, const ConfigurationReply& message) {
  if (message.first_number + message.page.links.size() <= history_->get_latest().number + 1) return;
  auto history = std::make_shared<ConfigurationHistory>(*history_);
  history->append_page(message.first_number, message.page);
  adopt_history(std::move(history));
  context_.environment.increment_counter("configuration_received_from_peer");
}

void ConfigurationKeeper::handle_tick() {
  if (!removed_replicas_.empty()) notify_removed_replicas();
  if (context_.get_time() < next_poll_time_) return;
  next_poll_time_ = context_.get_time() + context_.options.election_timeout;
  // The leader may be a replica that this one does not know yet.
  if (context_.leader_monitor->get_leader() == no_replica) {
    context_.broadcast_message(ConfigurationRequest{history_->get_latest().number + 1});
  }
}

void ConfigurationKeeper::notify_removed_replicas() {
  if (context_.get_time() >= notice_deadline_) {
    removed_replicas_.clear();
    return announce_configuration();
  }
  if (!context_.consensus.is_leader() || context_.get_time() < next_notice_time_) return;
  next_notice_time_ = context_.get_time() + context_.options.election_timeout / 4;
  // The link before the removal is the one that demoted the replica, which it may lack too.
  const uint64_t first_number = std::max<uint64_t>(history_->get_latest().number - 1, 1);
  for (const ReplicaRecord& replica : removed_replicas_) {
    context_.send_message(replica.id, ConfigurationReply{first_number, history_->get_page(first_number)});
  }
}

void ConfigurationKeeper::announce_configuration() {
  auto configuration = std::make_shared<Configuration>(history_->get_latest());
  for (const ReplicaRecord& replica : removed_replicas_) configuration->replicas.push_back(replica);
  context_.environment.apply_configuration(std::move(configuration));
}

void ConfigurationKeeper::make_progress() {
  const uint64_t number = history_->get_latest().number;
  if (announced_number_ == number) return;
  removed_replicas_.clear();
  if (announced_number_ && context_.consensus.is_leader()) {
    for (const ReplicaRecord& replica : history_->find_configuration(*announced_number_)->replicas) {
      if (!has_replica(replica.id)) removed_replicas_.push_back(replica);
    }
    notice_deadline_ = context_.get_time() + context_.options.election_timeout * removal_notice_duration;
  }
  announced_number_ = number;
  announce_configuration();
  if (number == 0) return;
  spdlog::info("the latest known configuration is {}", number);
  // Replacing a file can take seconds on a busy disk. On the signer lane it would delay every co-signature.
  context_.submit_job(Lane::maintenance,
                      [this, &file_system = context_.environment.get_file_system(), history = history_,
                       is_removed = !has_replica(context_.get_self()),
                       path = get_saved_history_path(context_.options.signer_directory)]() -> Completion {
                        replace_file(file_system, path, to_byte_view(format_history(*history)));
                        return [this, is_removed] {
                          if (is_removed) context_.signer->erase_key();
                        };
                      });
}

}  // namespace lemark
