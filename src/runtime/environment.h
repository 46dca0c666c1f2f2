#pragma once

#include <functional>
#include <string_view>

#include "common/bytes.h"
#include "common/parallel_loop.h"
#include "common/types.h"
#include "io/file_system.h"
#include "io/space_status.h"
#include "receipt/configuration.h"
#include "receipt/format_version.h"
#include "trace/event.h"

namespace lemark {

// The latest version of the previous release. A replica connects to no peer below it, and writes no frame
// below it.
constexpr FormatVersion min_peer_protocol_version = guarded_format_version;

// Jobs of one queue run one at a time and in order, except those of `pool` and `history`.
enum class JobQueue : uint8_t {
  log,          // Appends, truncates and syncs the log.
  signer,       // Saves the signer state.
  pool,         // CPU work on the write path.
  history,      // Reads old data for clients and lagging peers.
  snapshot,     // Writes, receives and deletes snapshots, and compacts reference runs.
  maintenance,  // Indexes and seals committed history.
  archive,      // Uploads, verifies and scrubs sealed segments. Its jobs can block for seconds.
};

// Each channel is a separate connection, so that frames never delay votes and heartbeats.
enum class Channel : uint8_t { control, frames, bulk };

// The message that is arriving on one channel from one peer.
struct PartialMessage {
  uint32_t sequence = 0;  // Differs between consecutive messages.
  uint32_t received_bytes = 0;
};

// A completion runs on the replica thread. A job runs on its queue, touches only data that it owns or
// that is thread-safe, and returns its completion, which may be empty. Completions of an ordered
// queue run in job order. An Error that escapes a job or a completion stops the replica.
using Completion = std::function<void()>;
using Job = std::function<Completion()>;

// Everything outside the replica: threads, sockets, clocks and randomness. lemarkd and the simulator
// implement it. Only the replica thread calls these methods, and none calls back synchronously, apart from
// run_parallel_loop.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual void submit_job(JobQueue queue, Job job) = 0;
  // For jobs, and for the start: a ParallelLoop on the calling thread and up to `helper_count` others of
  // JobQueue::pool.
  virtual void run_parallel_loop(size_t count, size_t helper_count, const LoopBody& body) = 0;
  virtual void schedule_callback(Duration delay, Completion callback) = 0;
  // For a callback that clients' batches would wait for anyway. Until it runs, they need not wake the replica
  // thread, and it follows those that have arrived within `delay`.
  virtual void schedule_interval_end(Duration delay, Completion callback) {
    schedule_callback(delay, std::move(callback));
  }
  // The peer receives `head` and `tail` as one message. A message may be lost, duplicated or reordered.
  // It is dropped unless the process that would receive it has announced at least `version`.
  virtual void send_message(ReplicaId peer, Channel channel, Bytes head, SharedBytes tail,
                            FormatVersion version) = 0;
  // A control message that every peer reads, and that may wait up to `max_delay`, to share a packet with the
  // next one.
  virtual void defer_message(ReplicaId peer, Bytes message, Duration /*max_delay*/) {
    send_message(peer, Channel::control, std::move(message), {}, min_peer_protocol_version);
  }
  // For the constructor of Replica, which blocks the replica thread. If the first apply_configuration does
  // not follow soon, connects to the replicas of `configuration`, and repeats the control `message` until it
  // does.
  virtual void repeat_until_started(const std::shared_ptr<const Configuration>& /*configuration*/,
                                    const Bytes& /*message*/, FormatVersion /*version*/) {}
  // Announces the peers and clients to accept: once at start, and after each change.
  virtual void apply_configuration(std::shared_ptr<const Configuration> configuration) = 0;
  // Replaces the removed replicas to which send_removal_notice delivers. Nothing is received from them.
  virtual void connect_removed_replicas(const std::vector<ReplicaRecord>& /*replicas*/) {}
  // Sends on the bulk channel, to the holder of the record's key. Its ID may have passed to another replica.
  virtual void send_removal_notice(const ReplicaRecord& replica, Bytes head, SharedBytes tail) {
    send_message(replica.id, Channel::bulk, std::move(head), std::move(tail), min_peer_protocol_version);
  }
  // Lets the signatures of the parties of `configuration` be checked faster. It authorizes nothing.
  virtual void register_keys(const Configuration& /*configuration*/) {}
  // The latest version that `replica` reads, as of its last connection, or 0 if it has not connected.
  virtual FormatVersion get_announced_version(ReplicaId replica) = 0;
  // Changes whenever a connection to or from `peer` opens or closes, before any message of a new one arrives.
  virtual uint64_t get_connection_generation(ReplicaId peer) = 0;
  virtual PartialMessage get_partial_message(ReplicaId peer, Channel channel) = 0;

  virtual Duration get_monotonic_time() = 0;
  virtual Timestamp get_wall_time() = 0;
  // Unpredictable in lemarkd, and seeded in the simulator.
  virtual uint64_t draw_random_number() = 0;
  virtual FileSystem& get_file_system() = 0;
  // The same files, for the jobs that cannot repeat a write: one that finds no space blocks until there is
  // some.
  virtual FileSystem& get_waiting_file_system(WritePriority /*priority*/) { return get_file_system(); }
  virtual SpaceStatus get_space_status() { return {}; }
  // Durably makes every build that cannot read `version` refuse the replica's directories. Jobs may call it.
  virtual void record_format_version(FormatVersion /*version*/) {}
  // The file of the signer's VolatileRecord, or null.
  virtual std::shared_ptr<File> open_volatile_record() { return nullptr; }
  // How long the oldest read of that file system has been in progress, or zero.
  virtual Duration get_read_stall_duration() = 0;
  // The mean time for which a recent pool job and its completion have waited for their threads.
  virtual Duration get_scheduling_delay() { return {}; }
  // A clock that also advances while the replica computes, which the simulator's monotonic one does not.
  virtual Duration get_processing_time() { return get_monotonic_time(); }
  virtual TraceSink& get_trace_sink() = 0;

  // Counts an occurrence of `name`, for metrics and for the simulator's coverage.
  virtual void increment_counter(std::string_view name) = 0;
  // Records one sample of the time that transfers spend in the stage `name`.
  virtual void record_stage(std::string_view /*name*/, Duration /*duration*/) {}
};

}  // namespace lemark
