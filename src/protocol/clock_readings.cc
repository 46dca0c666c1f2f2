#include "protocol/clock_readings.h"

namespace lemark {

ClockReading ClockReadings::sign_reading() const {
  const Timestamp wall_time = runtime_.environment.get_wall_time();
  return {runtime_.get_self(), wall_time,
          signer_.sign_statement({consensus_.get_term(), ledger_.get_configuration()->number, wall_time})};
}

// A pending change may be a reset, which precedes the next configuration number.
bool ClockReadings::is_reading_valid(const ClockReading& reading, Term term) const {
  const ConfigurationState& state = *ledger_.get_configuration_state();
  const Configuration& configuration = state.configuration;
  const Bytes statement =
      encode_clock_statement(configuration.origin, {term, configuration.number, reading.wall_time});
  return !state.pending && reading.replica < max_replica_count &&
         describe_failure([&] {
           verify_replica_signatures(configuration, statement, {{reading.replica, reading.signature}});
         }).empty();
}

void ClockReadings::send_reading(ReplicaId peer) {
  constexpr Duration max_reading_age = std::chrono::seconds(1);
  const Recipient recipient{peer, consensus_.get_term(), ledger_.get_configuration()->number};
  const Duration age(runtime_.environment.get_wall_time() - last_sent_time_);
  if (recipient == last_recipient_ && std::chrono::abs(age) < max_reading_age) return;
  const ClockReading reading = sign_reading();
  last_recipient_ = recipient;
  last_sent_time_ = reading.wall_time;
  messenger_.send_message(peer, ClockReport{reading.wall_time, reading.signature});
}

void ClockReadings::handle_message(const Cause& cause, const ClockReport& message) {
  peer_readings_.at(cause.sender) = {cause.sender, message.wall_time, message.signature};
}

std::vector<ClockReading> ClockReadings::collect_readings(Timestamp frame_time) const {
  if (frame_time <= ledger_.get_time() + max_clock_skew.count()) return {};
  const ReplicaSet voters = ledger_.get_configuration()->get_voters();
  std::vector<ClockReading> readings;
  ReplicaSet signers = 0;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (!contains_replica(voters, replica)) continue;
    const ClockReading reading = replica == runtime_.get_self() ? sign_reading() : peer_readings_[replica];
    if (reading.wall_time < frame_time - max_clock_skew.count() ||
        !is_reading_valid(reading, consensus_.get_term()))
      continue;
    readings.push_back(reading);
    signers |= to_replica_set(replica);
    if (contains_majority(signers, voters)) return readings;
  }
  return {};
}

Timestamp ClockReadings::verify_readings(const FrameContent& frame) const {
  Timestamp time = max_timestamp;
  ReplicaSet signers = 0;
  for (const ClockReading& reading : frame.clock_readings) {
    if (!is_reading_valid(reading, frame.header.term)) return 0;
    time = std::min(time, reading.wall_time);
    signers |= to_replica_set(reading.replica);
  }
  return contains_majority(signers, ledger_.get_configuration()->get_voters()) ? time : 0;
}

}  // namespace lemark
