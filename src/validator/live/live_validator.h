#pragma once

#include <condition_variable>
#include <future>
#include <mutex>

#include "validator/chunk_validator.h"

namespace lemark {

struct LiveValidatorOptions {
  std::filesystem::path state_directory;
  Duration poll_interval = std::chrono::milliseconds(50);
  // A replica that has stopped answering for this long no longer delays the check of the others.
  Duration replay_timeout = std::chrono::milliseconds(600);
  // After this long, it no longer delays a verdict either, and is reported as silent.
  Duration silence_timeout = std::chrono::seconds(1);
  Duration checkpoint_interval = std::chrono::seconds(10);
  bool accepts_pruned_traces = false;  // See ChunkValidator.
};

struct PollRequest {
  uint64_t stream_number = 0;
  uint64_t poll = 0;
  Timestamp start_time = 0;
  TracePosition position;
  uint64_t incarnation = 0;
  uint64_t checkpoint_file_number = 0;
  Bytes pruning_permit;
  bool has_violation = false;  // Whether the checkpoint holds one.
};

struct PollAnswer {
  std::vector<TraceChunk> chunks;
  bool is_complete = false;
  std::string damage;
  Bytes pruning_permit;
};

struct LiveStatus {
  ValidationReport report;
  Duration lag{};  // Every event older than this, of a replica that the replay awaits, has been checked.
  std::vector<uint64_t> lag_counts;  // By millisecond.
};

// The live validator without its sockets. All methods are thread-safe.
class LiveValidator {
 public:
  // Resumes from the checkpoint in options.state_directory, if there is one.
  LiveValidator(LiveValidatorOptions options, const ConfigurationHistory& history, const SigningKey& key);

  // Awaits the traces of the latest configuration's replicas, and ends the streams of their IDs' earlier
  // holders.
  void update_membership(const ConfigurationHistory& history);
  // Returns the number of a new stream, which replaces the replica's earlier ones. Throws
  // Error(permission_denied) unless `replica_key` is that of the ID's latest holder, and Error(unavailable)
  // while unchecked events of other replicas may cite the ID's earlier holder.
  uint64_t open_stream(ReplicaId replica, const PublicKey& replica_key);
  // Waits until the replica's next poll is due. Returns nothing if the stream is replaced or stop_streams
  // ran. A poll acknowledges the answers before it, so that of a finished replica waits for a checkpoint.
  std::optional<PollRequest> wait_for_poll(ReplicaId replica, uint64_t stream_number);
  void add_answer(ReplicaId replica, const PollRequest& request, const PollAnswer& answer);
  // The replica is then silent without a timeout, unless a later stream has replaced this one.
  void close_stream(ReplicaId replica, uint64_t stream_number);
  void stop_streams();

  // One thread calls these: the first every poll_interval, to detect silence and to start checkpoints.
  void advance_clock();
  void save_checkpoint();

  // First waits up to `catch_up_timeout` for the check of all events recorded before the call. The
  // verdict is incomplete if that times out. Without a timeout, it is incomplete if the lag is unknown or
  // above 5 s.
  LiveStatus get_status(Duration catch_up_timeout = {});

 private:
  struct Stream {
    uint64_t number = 0;
    // Counted in calls of advance_clock, so that a pause of this process makes no replica silent.
    Duration unanswered_time{};
    Timestamp complete_time = 0;
    bool has_complete_poll = false;  // Until then, the age of the unread events is unknown.
    bool is_behind = true;
    // False while the replay rebuilds the replica's messages instead of waiting for its events.
    bool is_awaited = true;
    Timestamp return_time = 0;  // When is_awaited last became true. Earlier events lag only from then on.
    PublicKey replica_key{};    // Zero until the ID's latest holder has opened a stream.
    PruningPermit permit;       // For the latest checkpoint that this process has saved.
    Bytes signed_permit;
    bool has_answer = false;           // Whether this stream has shown where it continues the trace.
    uint64_t rewind_count = 0;         // Of the streams that have continued in an earlier segment.
    uint64_t permit_rewind_count = 0;  // rewind_count at the checkpoint of `permit`.
  };

  // The latest removal of a holder of an ID.
  struct Removal {
    uint64_t last_configuration_number = 0;  // Of those that have the holder.
    uint64_t poll = 0;                       // Later polls have started after the removal.
    ReplicaSet unread_peers = 0;             // The holder's remaining peers that have completed no such poll.
    Timestamp read_time = 0;                 // Exceeds the times of the events that those polls have read.
  };

  void update_removals(const ConfigurationHistory& history);
  void update_earlier_peers(const ConfigurationHistory& history);
  bool is_earlier_holder_checked(ReplicaId replica);
  Stream& get_stream(ReplicaId replica);
  bool is_silent(const Stream& stream) const { return stream.unanswered_time >= options_.silence_timeout; }
  void set_awaited(ReplicaId replica, bool is_awaited);
  bool is_latest_holder(ReplicaId replica, const PublicKey& key) const;
  void replay_global_parts();
  void report_violations();
  void request_checkpoint();
  void write_checkpoint();
  Duration get_lag() const;
  bool has_checked_through(Timestamp time) const;

  const LiveValidatorOptions options_;
  const SigningKey key_;
  Duration time_since_checkpoint_{};

  std::mutex mutex_;
  std::condition_variable stopped_;
  std::condition_variable replayed_;
  ChunkValidator chunks_;
  Validator& validator_;
  std::map<ReplicaId, std::vector<PublicKey>> replica_keys_;  // As in TrustedKeys.
  ReplicaSet removed_replicas_ = 0;
  // The removed replicas whose traces end with a clean stop. They cannot stream those traces again.
  ReplicaSet finished_replicas_ = 0;
  ReplicaSet unsaved_finished_replicas_ = 0;  // Those that no checkpoint covers yet.
  std::map<ReplicaId, Removal> removals_;
  std::map<ReplicaId, Stream> streams_;
  std::vector<uint64_t> lag_counts_;
  Timestamp replay_time_ = 0;
  size_t logged_violation_count_ = 0;
  bool has_unsaved_events_ = false;
  bool is_stopping_ = false;
  // A slow disk must not delay the detection of silence.
  std::future<void> checkpoint_write_;
};

}  // namespace lemark
