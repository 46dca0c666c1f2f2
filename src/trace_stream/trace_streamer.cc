#include "trace_stream/trace_streamer.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <future>

#include "http2/blocking_stream.h"
#include "lemark/v1/validator.pb.h"
#include "trace/pruning_permit.h"
#include "trace/trace_anchor.h"
#include "trace_stream/validator_status.h"

namespace lemark {
namespace {

constexpr auto reconnect_interval = std::chrono::milliseconds(100);
constexpr auto flush_timeout = std::chrono::seconds(1);
constexpr auto registration_timeout = std::chrono::seconds(5);
constexpr size_t chunk_bytes = size_t{32} << 10;
constexpr int max_answer_chunk_count = 16;
constexpr size_t target_link_bytes = size_t{256} << 10;

void add_chunks(v1::TraceAnswer& answer, AnchoredTraceReader& reader,
                const std::filesystem::path& anchor_path) {
  const std::optional<TraceAnchor> anchor = load_trace_anchor(anchor_path);
  if (!anchor) throw_error(ErrorCode::not_found, "{} is missing or damaged", anchor_path.string());
  try {
    while (answer.chunks_size() < max_answer_chunk_count && !answer.is_complete()) {
      const TraceChunk chunk = reader.read_chunk(chunk_bytes, *anchor);
      answer.set_is_complete(chunk.records.empty());
      if (chunk.records.empty()) break;
      v1::TraceAnswer::Chunk& message = *answer.add_chunks();
      message.set_segment_number(chunk.position.file_number);
      message.set_offset(chunk.position.offset);
      message.set_records(chunk.records.data(), chunk.records.size());
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corrupt_data) throw;
    answer.set_damage(error.what());
  }
}

// Returns whether `answer` has all links from `first_number` on.
bool add_links(v1::TraceAnswer& answer, const ConfigurationHistory& history, uint64_t first_number) {
  if (first_number == 0) return true;
  first_number += static_cast<uint64_t>(answer.configuration_links_size());
  if (first_number > history.get_latest().number) return true;
  const LinkPage page = history.get_page(first_number, target_link_bytes);
  for (const Bytes& link : page.links) answer.add_configuration_links(link.data(), link.size());
  return first_number + page.links.size() > page.latest_number;
}

}  // namespace

class TraceStreamer::State {
 public:
  State(TraceStreamerOptions options, const SigningKey& key)
      : options_(std::move(options)),
        tls_context_(http2::create_client_context(key)),
        thread_(start_named_thread("trace-stream", ThreadClass::computation, [this] { run_streams(); })) {}

  ~State() {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    if (stream_) stream_->post_cancel();
    changed_.notify_all();
  }

  bool flush_events() {
    std::unique_lock lock(mutex_);
    const uint64_t first_poll = poll_count_ + 1;
    changed_.wait_for(lock, flush_timeout,
                      [&] { return !is_connected_ || acknowledged_poll_ >= first_poll; });
    return acknowledged_poll_ >= first_poll;
  }

  void wait_for_delivery() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return acknowledged_poll_ > 0 || is_key_refused_; });
  }

 private:
  void run_streams() {
    std::unique_lock lock(mutex_);
    std::string previous_failure;
    while (!is_stopping_) {
      lock.unlock();
      const Result<std::string> result = capture_error([this] { return run_stream(); });
      const auto* error = std::get_if<Error>(&result);
      const std::string failure = error != nullptr ? error->what() : std::get<std::string>(result);
      lock.lock();
      if (!is_stopping_ && (is_connected_ || failure != previous_failure)) {
        spdlog::warn("no trace stream to the validator at {}: {}", options_.validator_address, failure);
      }
      previous_failure = failure;
      is_key_refused_ = error != nullptr && error->get_code() == ErrorCode::permission_denied;
      is_connected_ = false;
      changed_.notify_all();
      changed_.wait_for(lock, reconnect_interval, [this] { return is_stopping_; });
    }
  }

  static void register_stream_key(const http2::ClientOptions& validator, const StreamKeyGrant& grant) {
    v1::RegisterStreamKeyRequest request;
    request.set_replica_key(grant.replica_key.data(), grant.replica_key.size());
    request.set_signature(grant.signature.data(), grant.signature.size());
    http2::call_method(validator,
                       {"/lemark.v1.Validator/RegisterStreamKey", http2::Clock::now() + registration_timeout},
                       request.SerializeAsString());
  }

  // Returns why the stream ended. Throws if the configuration names no validator, or the registration fails.
  std::string run_stream() {
    const PublicKey pinned_key = get_latest_validator_key();
    const http2::ClientOptions validator{options_.validator_address, pinned_key, tls_context_};
    if (options_.grant) register_stream_key(validator, *options_.grant);
    const auto stream =
        http2::BlockingStream::open_call(loop_, validator, {"/lemark.v1.Validator/StreamTrace"});
    {
      const std::lock_guard lock(mutex_);
      stream_ = stream;
      if (is_stopping_) stream->post_cancel();
    }
    try {
      std::optional<AnchoredTraceReader> reader;
      uint64_t complete_poll = 0;
      while (const std::optional<Bytes> message = stream->read_message()) {
        const auto poll = http2::parse_proto<v1::TracePoll>(*message);
        if (get_latest_validator_key() != pinned_key) {
          throw_error(ErrorCode::permission_denied, "governance has replaced its key");
        }
        const uint64_t poll_number = count_poll(complete_poll);
        start_pruning(poll);
        const v1::TraceAnswer answer = read_answer(poll, reader);
        if (answer.is_complete()) complete_poll = poll_number;
        stream->post_message(answer.SerializeAsString());
      }
    } catch (const std::runtime_error& error) {
      stream->post_cancel();
      return error.what();
    }
    const http2::Status status = stream->wait_for_status();
    // The text of a connection failure varies between attempts, which would repeat the warning.
    return status.code == http2::StatusCode::unavailable ? "it is unreachable" : status.message;
  }

  PublicKey get_latest_validator_key() const {
    return get_validator_key(options_.get_configurations()->get_latest());
  }

  TracePosition find_start_position(const v1::TracePoll& poll) const {
    const std::optional<TraceAnchor> anchor = load_trace_anchor(options_.anchor_path);
    const TracePosition position{poll.segment_number(), poll.offset()};
    if (!anchor) return position;
    return find_resume_position(options_.directory, anchor->written_position.file_number, position,
                                poll.incarnation());
  }

  v1::TraceAnswer read_answer(const v1::TracePoll& poll, std::optional<AnchoredTraceReader>& reader) const {
    v1::TraceAnswer answer;
    if (!add_links(answer, *options_.get_configurations(), poll.first_configuration_number())) return answer;
    if (!reader) {
      // A pruning of the previous stream must have saved its permit, and must not remove the first segment.
      if (pruning_.valid()) pruning_.wait();
      reader.emplace(options_.directory, find_start_position(poll));
      answer.set_pruning_permit(std::string(to_string_view(load_pruning_permit(options_.directory))));
    }
    // A complete answer has every event that a peer may have cited before the poll.
    if (options_.wait_for_writes) options_.wait_for_writes();
    add_chunks(answer, *reader, options_.anchor_path);
    // An event in the chunks can cite a replica whose configuration was adopted during the read.
    add_links(answer, *options_.get_configurations(), poll.first_configuration_number());
    return answer;
  }

  // The permit's syncs would delay the answer on a slow disk, so they have their own thread.
  void start_pruning(const v1::TracePoll& poll) {
    if (pruning_.valid() && pruning_.wait_for(Duration::zero()) != std::future_status::ready) return;
    PruningRequest request{poll.checkpoint_segment_number(), to_bytes(to_byte_view(poll.pruning_permit())),
                           poll.has_violation(),
                           options_.disk_space != nullptr && options_.disk_space->is_trace_volume_low()};
    if (request.has_violation)
      request.checkpoint_file_number = parse_pruning_permit(request.signed_permit).file_number;
    if (request == last_pruning_request_) return;
    // The files must keep the segment in which a power loss can end the trace.
    const std::optional<TraceAnchor> anchor = load_trace_anchor(options_.anchor_path);
    if (!anchor || anchor->synced_position.file_number < request.checkpoint_file_number) return;
    last_pruning_request_ = request;
    pruning_ = std::async(std::launch::async, [this, request] {
      try {
        const auto prune = [&] { prune_trace(options_.directory, request, options_.retention); };
        options_.disk_space != nullptr ? options_.disk_space->run_write(WritePriority::reclaiming, prune)
                                       : prune();
      } catch (const std::runtime_error& error) {
        // The next checkpoint of the validator causes another attempt.
        spdlog::warn("cannot prune the trace in {}: {}", options_.directory.string(), error.what());
      }
    });
  }

  // A poll also acknowledges the answers before it. Returns the poll's number.
  uint64_t count_poll(uint64_t complete_poll) {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(is_connected_, true))
      spdlog::info("streaming the trace to {}", options_.validator_address);
    acknowledged_poll_ = complete_poll;
    changed_.notify_all();
    return ++poll_count_;
  }

  const TraceStreamerOptions options_;
  const http2::TlsContext tls_context_;
  http2::EventLoop loop_{"trace-socket", ThreadClass::computation};
  PruningRequest last_pruning_request_;
  std::future<void> pruning_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<http2::BlockingStream> stream_;
  bool is_stopping_ = false;
  bool is_connected_ = false;
  bool is_key_refused_ = false;
  uint64_t poll_count_ = 0;
  uint64_t acknowledged_poll_ = 0;

  std::jthread thread_;
};

TraceStreamer::TraceStreamer(TraceStreamerOptions options, const SigningKey& key)
    : state_(std::make_unique<State>(std::move(options), key)) {}

TraceStreamer::~TraceStreamer() = default;

bool TraceStreamer::flush_events() { return state_->flush_events(); }

void TraceStreamer::wait_for_delivery() { state_->wait_for_delivery(); }

}  // namespace lemark
