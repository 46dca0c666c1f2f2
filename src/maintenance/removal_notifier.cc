#include "maintenance/removal_notifier.h"

#include "runtime/timeouts.h"
#include "wire/messages.h"

namespace lemark {
namespace {

// With each notice to one replica, its duration and the pause after it double.
constexpr unsigned max_duration_doubling_count = 3;
constexpr unsigned max_pause_doubling_count = 8;
constexpr size_t notice_target_bytes = size_t{64} << 10;

}  // namespace

void RemovalNotifier::handle_refused_key(const PublicKey& public_key) {
  const auto entry = replicas_.find(public_key);
  if (entry == replicas_.end()) return;
  KnownReplica& replica = entry->second;
  const Duration pause =
      runtime_.options.election_timeout * (1 << std::min(replica.notice_count, max_pause_doubling_count));
  if (replica.notice_count == 0 || runtime_.get_time() >= replica.deadline + pause) start_notice(replica);
}

void RemovalNotifier::start_notice(KnownReplica& replica) {
  const bool is_removed = replica.last_number + 1 < indexed_count_;
  if (!is_removed || !configurations_.has_replica(runtime_.get_self()) ||
      receivers_.contains(replica.record.public_key))
    return;
  replica.deadline =
      runtime_.get_time() + runtime_.options.election_timeout * timeouts::first_removal_notice_duration *
                                (1 << std::min(replica.notice_count++, max_duration_doubling_count));
  receivers_[replica.record.public_key] = &replica;
  announce_receivers();
}

void RemovalNotifier::announce_receivers() {
  std::vector<ReplicaRecord> records;
  for (const auto& [key, replica] : receivers_) records.push_back(replica->record);
  runtime_.environment.connect_removed_replicas(records);
}

// The receiver's latest configuration is unknown, so the pages cycle through all that it can lack.
void RemovalNotifier::handle_tick() {
  const Duration now = runtime_.get_time();
  const auto has_ended = [&](const auto& entry) { return now >= entry.second->deadline; };
  if (std::erase_if(receivers_, has_ended) > 0) announce_receivers();
  if (receivers_.empty() || now < next_send_time_) return;
  next_send_time_ = now + runtime_.options.election_timeout / 4;
  for (const auto& [key, replica] : receivers_) {
    if (replica->next_number > replica->last_number + 1) replica->next_number = replica->first_number + 1;
    ConfigurationReply reply{replica->next_number, configurations_.get_configurations()->get_page(
                                                       replica->next_number, notice_target_bytes)};
    // The notice ends with the removal. A later link could give the ID to another replica.
    reply.page.latest_number = replica->last_number + 1;
    reply.page.links.resize(
        std::min<uint64_t>(reply.page.links.size(), reply.page.latest_number + 1 - reply.first_number));
    replica->next_number += reply.page.links.size();
    EncodedEnvelope encoded = encode_envelope({consensus_.get_stamp(), std::move(reply)});
    runtime_.environment.send_removal_notice(replica->record, std::move(encoded.head),
                                             std::move(encoded.tail));
  }
}

void RemovalNotifier::make_progress() {
  const ConfigurationHistory& history = *configurations_.get_configurations();
  const uint64_t previous_count = indexed_count_;
  for (; indexed_count_ <= history.get_latest().number; ++indexed_count_) {
    for (const ReplicaRecord& record : history.find_configuration(indexed_count_)->replicas) {
      KnownReplica& replica =
          replicas_.try_emplace(record.public_key, KnownReplica{.first_number = indexed_count_})
              .first->second;
      replica.record = record;
      replica.last_number = indexed_count_;
      // A replica that has kept up lacks at most its demotion and its removal.
      replica.next_number = std::max(replica.first_number + 1, indexed_count_);
    }
  }
  if (previous_count == 0 || previous_count == indexed_count_ || !consensus_.is_leader()) return;
  for (const ReplicaRecord& record : history.find_configuration(previous_count - 1)->replicas)
    start_notice(replicas_.at(record.public_key));
}

}  // namespace lemark
