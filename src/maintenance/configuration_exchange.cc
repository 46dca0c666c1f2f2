#include "maintenance/configuration_exchange.h"

#include <spdlog/spdlog.h>

#include "maintenance/saved_configurations.h"

namespace lemark {
namespace {

// The replica thread verifies a page in about 20 ms.
constexpr size_t page_target_bytes = size_t{256} << 10;

}  // namespace

void ConfigurationExchange::send_links(ReplicaId peer, uint64_t first_number) {
  if (first_number == 0 || first_number > configurations_.get_latest()->number) return;
  messenger_.send_message(peer,
                          ConfigurationReply{first_number, configurations_.get_configurations()->get_page(
                                                               first_number, page_target_bytes)});
}

void ConfigurationExchange::handle_message(const Cause& cause, const ConfigurationRequest& message) {
  send_links(cause.sender, message.first_number);
}

bool ConfigurationExchange::adopt_links(const ConfigurationReply& message) {
  const uint64_t next_number = configurations_.get_latest()->number + 1;
  if (message.first_number > next_number || message.first_number + message.page.links.size() <= next_number)
    return false;
  auto history = std::make_shared<ConfigurationHistory>(*configurations_.get_configurations());
  history->append_page(message.first_number, message.page);
  configurations_.adopt_configurations(std::move(history));
  runtime_.environment.increment_counter("configuration_received_from_peer");
  return true;
}

void ConfigurationExchange::handle_message(const Cause& cause, const ConfigurationReply& message) {
  if (!adopt_links(message)) return;
  if (const uint64_t number = configurations_.get_latest()->number; number < message.page.latest_number)
    messenger_.send_message(cause.sender, ConfigurationRequest{number + 1});
}

// A leader supplies the links itself. The pause after a rejection bounds the work that a stranger can cause.
void ConfigurationExchange::handle_unauthenticated_message(const SharedBytes& message) {
  if (leader_monitor_.get_leader() != no_replica || runtime_.get_time() < next_unauthenticated_time_) return;
  const auto was_adopted = capture_error([&] {
    const Envelope envelope = decode_envelope(message);
    const auto* reply = std::get_if<ConfigurationReply>(&envelope.message);
    return reply != nullptr && adopt_links(*reply);
  });
  if (was_adopted.index() != 0 || !std::get<bool>(was_adopted))
    next_unauthenticated_time_ = runtime_.get_time() + runtime_.options.election_timeout;
}

void ConfigurationExchange::handle_tick() {
  if (runtime_.get_time() < next_poll_time_) return;
  next_poll_time_ = runtime_.get_time() + runtime_.options.election_timeout;
  // The leader may be a replica that this one does not know yet.
  if (leader_monitor_.get_leader() == no_replica) {
    messenger_.broadcast_message(ConfigurationRequest{configurations_.get_latest()->number + 1});
  }
}

void ConfigurationExchange::make_progress() {
  const uint64_t number = configurations_.get_latest()->number;
  if (announced_number_ == number) return;
  const uint64_t saved_number = std::exchange(announced_number_, number).value_or(0);
  runtime_.environment.apply_configuration(std::make_shared<Configuration>(*configurations_.get_latest()));
  if (number == 0) return;
  spdlog::info("the latest known configuration is {}", number);
  // Replacing a file can take seconds on a busy disk. On the signer queue it would delay every co-signature.
  runtime_.submit_job(
      JobQueue::maintenance,
      [this, &file_system = runtime_.environment.get_waiting_file_system(WritePriority::essential),
       history = configurations_.get_configurations(),
       is_removed = !configurations_.has_replica(runtime_.get_self()), saved_number]() -> Completion {
        save_configurations(file_system, runtime_.options.signer_directory, *history, saved_number);
        return [this, is_removed] {
          if (is_removed) signer_.erase_key();
        };
      });
}

}  // namespace lemark
