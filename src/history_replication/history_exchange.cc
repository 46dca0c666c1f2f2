#include "history_replication/history_exchange.h"

#include "common/codec.h"
#include "runtime/timeouts.h"

namespace lemark {
namespace {

constexpr size_t max_serving_count_per_peer = 8;

HistoryReply build_reply(const History& history, const HistoryRequest& request) {
  HistoryReply reply{request.request_id};
  const auto source = make_history_source(history);
  if (request.min_start_index) {
    reply.start = source->find_segment_start({*request.min_start_index, request.index});
    return reply;
  }
  Bytes encoded;
  for (const SharedFrame& frame : source->read_frames(request.index)) {
    if (!encoded.empty() && encoded.size() + frame->encoded.size() > max_frame_bytes) break;
    ByteWriter(encoded).write_fields(frame->encoded);
  }
  reply.tail = SharedBytes(std::move(encoded));
  return reply;
}

// Adapts `callback` to take a reply, which `extract_value` converts or rejects.
template <typename Value, typename Extractor>
Callback<HistoryReply> convert_reply(Callback<Value> callback, Extractor extract_value) {
  return [callback = std::move(callback), extract_value](Result<HistoryReply> reply) {
    if (const auto* error = std::get_if<Error>(&reply)) return callback(*error);
    callback(capture_error([&] { return extract_value(std::get<HistoryReply>(reply)); }));
  };
}

}  // namespace

HistoryExchange::HistoryExchange(Runtime& runtime, const Consensus& consensus, Messenger& messenger,
                                 const InputMonitor& input_monitor, HistoryQueries& history_queries,
                                 BandwidthMonitor& bandwidth_monitor)
    : Component(runtime),
      consensus_(consensus),
      messenger_(messenger),
      input_monitor_(input_monitor),
      history_queries_(history_queries),
      bandwidth_monitor_(bandwidth_monitor),
      next_request_id_(runtime_.environment.draw_random_number()) {}

void HistoryExchange::request_segment_start(ReplicaId peer, IndexRange candidates, Duration timeout,
                                            Callback<MerkleFrontier> callback) {
  send_request(peer, {.index = candidates.last_index, .min_start_index = candidates.first_index}, timeout,
               convert_reply(std::move(callback), [](const HistoryReply& reply) {
                 if (!reply.start) throw_error(ErrorCode::not_found, "the peer cannot read the segment");
                 return *reply.start;
               }));
}

void HistoryExchange::request_frames(ReplicaId peer, LogIndex index, Duration timeout,
                                     Callback<std::vector<SharedFrame>> callback, ReplicaSet alternatives) {
  send_request(
      peer, {.index = index}, timeout,
      convert_reply(std::move(callback), [](const HistoryReply& reply) { return parse_frames(reply.tail); }),
      alternatives);
}

void HistoryExchange::send_request(ReplicaId peer, HistoryRequest request, Duration timeout,
                                   Callback<HistoryReply> callback, ReplicaSet alternatives) {
  request.request_id = next_request_id_++;
  pending_requests_[request.request_id] = {
      peer, runtime_.get_time(), timeout, std::move(callback), alternatives, request};
  messenger_.send_message(peer, request);
}

void HistoryExchange::handle_message(const Cause& cause, const HistoryRequest& request) {
  const LogIndex min_index = request.min_start_index.value_or(request.index);
  if (min_index == 0 || min_index > request.index) {
    throw_error(ErrorCode::invalid_argument, "history request for index {} has min_start_index {}",
                request.index, min_index);
  }
  const ReplicaId peer = cause.sender;
  const HistoryReply refusal{request.request_id};
  std::set<uint64_t>& served_ids = served_request_ids_[peer];
  if (served_ids.contains(request.request_id)) return;
  if (served_ids.size() >= max_serving_count_per_peer) return messenger_.send_message(peer, refusal);
  served_ids.insert(request.request_id);
  history_queries_.run_query<HistoryReply>(
      "peer " + format_replica_name(peer), std::min(request.index, consensus_.get_commit_id().index),
      [request](const History& history) { return build_reply(history, request); },
      [this, peer, refusal](const Result<HistoryReply>& result) {
        served_request_ids_[peer].erase(refusal.request_id);
        const auto* reply = std::get_if<HistoryReply>(&result);
        messenger_.send_message(peer, reply != nullptr ? *reply : refusal);
      },
      QueryKind::backfill);
}

void HistoryExchange::handle_message(const Cause& cause, const HistoryReply& reply) {
  const auto request = pending_requests_.find(reply.request_id);
  if (request == pending_requests_.end() || request->second.peer != cause.sender) return;
  for (auto& [id, pending] : pending_requests_) {
    if (pending.peer == cause.sender) pending.wait_start_time = runtime_.get_time();
  }
  pending_requests_.extract(request).mapped().callback(reply);
}

Duration HistoryExchange::get_silence_duration(const PendingRequest& request) const {
  const Duration progress_time = std::clamp(
      input_monitor_.get_progress_time(request.peer, Channel::bulk), request.wait_start_time,
      request.wait_start_time + runtime_.options.election_timeout * timeouts::max_bulk_message_duration);
  return runtime_.get_time() - progress_time;
}

bool HistoryExchange::poll_faster_peer(const PendingRequest& request) {
  return runtime_.get_time() >= request.wait_start_time + request.timeout &&
         bandwidth_monitor_.poll_faster_sender(request.peer, request.alternatives);
}

void HistoryExchange::handle_tick() {
  for (auto request = pending_requests_.begin(); request != pending_requests_.end();) {
    const auto current = request++;
    PendingRequest& pending = current->second;
    const Duration silence_duration = get_silence_duration(pending);
    // A slow reply shows as input, and a slow peer ignores the repetition. So only a lost message is
    // replaced.
    if (pending.message && silence_duration >= pending.timeout / 4)
      messenger_.send_message(pending.peer, *std::exchange(pending.message, std::nullopt));
    if (silence_duration < pending.timeout && !poll_faster_peer(pending)) continue;
    pending_requests_.extract(current).mapped().callback(Error(ErrorCode::unavailable, "request timed out"));
  }
}

}  // namespace lemark
