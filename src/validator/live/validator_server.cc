#include "validator/live/validator_server.h"

#include <spdlog/spdlog.h>

#include <future>
#include <list>
#include <nlohmann/json.hpp>

#include "common/file.h"
#include "common/text.h"
#include "http/page_server.h"
#include "http2/blocking_stream.h"
#include "http2/server.h"
#include "lemark/v1/validator.pb.h"
#include "signer/stream_key.h"
#include "validator/fetched_history.h"
#include "validator/live/metrics.h"

namespace lemark {
namespace {

constexpr std::chrono::milliseconds max_catch_up_timeout = std::chrono::seconds(60);
// Each call has a thread.
constexpr size_t max_calls_per_key = 32;
constexpr size_t max_answer_bytes = http2::max_response_bytes;
constexpr size_t max_damage_bytes = 1024;
constexpr size_t max_request_bytes = 1024;
constexpr http2::QuotaLimits replica_limits{.max_connection_count = 4,
                                            .max_buffered_bytes = size_t{16} << 20};
// About 100 calls per second.
constexpr http2::QuotaLimits party_limits{.max_connection_count = max_calls_per_key,
                                          .max_buffered_bytes = size_t{16} << 20,
                                          .max_input_bytes_per_second = 1'000'000};
// The certificate's key exists only in this process, and the configuration pins its issuer.
constexpr auto certificate_lifetime = std::chrono::years(20);

bool is_party(const Configuration& configuration, const PublicKey& key) {
  const auto has_key = [&](const auto& records) {
    return std::ranges::any_of(records, [&](const auto& record) { return record.public_key == key; });
  };
  return has_key(configuration.members) || has_key(configuration.governors) ||
         has_key(configuration.auditors) || has_key(configuration.operators) ||
         has_key(configuration.validators);
}

std::optional<ReplicaId> find_replica(const ConfigurationHistory& history, const PublicKey& key) {
  for (const auto& [replica, keys] : collect_trusted_keys(history).replica_keys) {
    if (keys.back() == key) return replica;
  }
  return std::nullopt;
}

PollAnswer from_proto(const v1::TraceAnswer& message) {
  PollAnswer answer{.is_complete = message.is_complete(),
                    .pruning_permit = to_bytes(to_byte_view(message.pruning_permit()))};
  if (!message.damage().empty())
    answer.damage = "the replica reports " + quote_prefix(message.damage(), max_damage_bytes);
  for (const v1::TraceAnswer::Chunk& chunk : message.chunks()) {
    answer.chunks.push_back(
        {{chunk.segment_number(), chunk.offset()}, to_bytes(to_byte_view(chunk.records()))});
  }
  return answer;
}

}  // namespace

class ValidatorServer::State {
 public:
  State(const ValidatorServerOptions& options, const SigningKey& key)
      : options_(options),
        genesis_(load_genesis(options.genesis_path)),
        fetched_history_(std::make_shared<const ConfigurationHistory>(
            load_fetched_history(genesis_, options.validation.state_directory))),
        validator_(options.validation, *get_configurations(), key) {
    const std::vector<PartyRecord> validators = get_configurations()->get_latest().validators;
    if (validators.empty() || validators.front().public_key != key.get_public_key()) {
      throw_error(ErrorCode::permission_denied,
                  "the key is not that of the first validator in the latest configuration of {} and {}",
                  options.genesis_path.string(), options.history_path.string());
    }
    if (!options.metrics_listen_address.empty()) {
      page_server_.emplace(options.metrics_listen_address, create_monitoring_pages(validator_));
    }
    raise_file_limit();
    server_.emplace(http2::ServerOptions{
                        .listen_address = options.listen_address,
                        .find_quota = [this](const PublicKey& caller_key) { return find_quota(caller_key); },
                        .accept_call = [this](const http2::IncomingCall& call) { return accept_call(call); }},
                    issue_server_identity(key, certificate_lifetime));
  }

  ~State() { validator_.stop_streams(); }

  LiveValidator& get_validator() { return validator_; }

  // An unreadable history file leaves the membership as it is.
  void update_membership() {
    const std::scoped_lock lock(membership_mutex_);
    const auto result = capture_error([this] { return get_configurations(); });
    const auto* history = std::get_if<0>(&result);
    if (history != nullptr && std::exchange(membership_history_, *history) != *history)
      validator_.update_membership(**history);
  }

 private:
  using SharedStream = std::shared_ptr<http2::Stream>;

  // Reads the file only if it has changed, because any key that connects causes a call.
  std::shared_ptr<const ConfigurationHistory> get_configurations() {
    std::error_code ignored_error;
    const std::pair version(last_write_time(options_.history_path, ignored_error),
                            file_size(options_.history_path, ignored_error));
    const std::scoped_lock lock(mutex_);
    if (std::exchange(history_version_, version) != version) {
      history_ = capture_error([&] {
        return std::make_shared<const ConfigurationHistory>(
            load_optional_history(genesis_, options_.history_path));
      });
      longest_history_.reset();
    }
    if (const auto* error = std::get_if<Error>(&history_)) {
      if (error->get_code() == ErrorCode::io_failure) history_version_.reset();
      throw Error(*error);
    }
    const auto& configured = std::get<0>(history_);
    if (!longest_history_)
      longest_history_ = extends_history(*fetched_history_, *configured) ? fetched_history_ : configured;
    return longest_history_;
  }

  // Returns false if a link of `answer` does not continue `known`, whose successors the poll has requested.
  bool try_adopt_links(ReplicaId replica, const ConfigurationHistory& known, const v1::TraceAnswer& answer) {
    if (answer.configuration_links().empty()) return true;
    LinkPage page;
    for (const std::string& link : answer.configuration_links())
      page.links.push_back(to_bytes(to_byte_view(link)));
    const std::scoped_lock fetch_lock(fetch_mutex_);
    const auto current = get_configurations();
    const auto history = std::make_shared<ConfigurationHistory>(*current);
    bool is_verified = true;
    try {
      history->append_page(known.get_latest().number + 1, page);
    } catch (const Error& error) {
      spdlog::warn("r{} sent a link to configuration {} that does not verify: {}", replica,
                   history->get_latest().number + 1, error.what());
      is_verified = false;
    }
    if (history->get_latest().number == current->get_latest().number) return is_verified;
    // Before a checkpoint can depend on it.
    save_fetched_history(*history, options_.validation.state_directory);
    {
      const std::scoped_lock lock(mutex_);
      fetched_history_ = history;
      longest_history_.reset();
    }
    update_membership();
    return is_verified;
  }

  // Returns `caller_key`, unless a replica has granted it its stream.
  PublicKey resolve_stream_key(const PublicKey& caller_key) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [replica_key, stream_key] : stream_keys_) {
      if (stream_key == caller_key) return replica_key;
    }
    return caller_key;
  }

  http2::Status register_stream_key(http2::BlockingStream& stream, const PublicKey& caller_key) {
    const std::optional<Bytes> message = stream.read_message();
    if (!message) return {http2::StatusCode::invalid_argument, "the call has no request"};
    const auto request = http2::parse_proto<v1::RegisterStreamKeyRequest>(*message);
    const StreamKeyGrant grant{decode_value<PublicKey>(to_byte_view(request.replica_key())),
                               decode_value<Signature>(to_byte_view(request.signature()))};
    const TrustedKeys keys = collect_trusted_keys(*get_configurations());
    const auto holder = std::ranges::find_if(keys.replica_keys, [&](const auto& entry) {
      return std::ranges::count(entry.second, grant.replica_key) > 0;
    });
    // Another replica can still send the link that adds it.
    if (holder == keys.replica_keys.end() || !grant.is_valid_for(caller_key))
      throw_error(ErrorCode::unavailable, "no known replica has signed the caller's key");
    if (holder->second.back() != grant.replica_key)
      throw_error(ErrorCode::permission_denied, "the ID r{} has passed to another replica", holder->first);
    {
      const std::scoped_lock lock(mutex_);
      stream_keys_[grant.replica_key] = caller_key;
    }
    stream.post_message(v1::RegisterStreamKeyResponse().SerializeAsString());
    return {};
  }

  std::shared_ptr<http2::Quota> find_quota(const PublicKey& caller_key) {
    const PublicKey key = resolve_stream_key(caller_key);
    const auto result = capture_error([this] { return get_configurations(); });
    if (std::holds_alternative<Error>(result)) return nullptr;
    const ConfigurationHistory& history = *std::get<0>(result);
    const bool is_replica = find_replica(history, key).has_value();
    if (!is_replica && !is_party(history.get_latest(), key)) return nullptr;
    const std::scoped_lock lock(mutex_);
    std::shared_ptr<http2::Quota>& quota = quotas_[key];
    if (!quota) quota = std::make_shared<http2::Quota>(is_replica ? replica_limits : party_limits);
    return quota;
  }

  SharedStream accept_call(const http2::IncomingCall& call) {
    const PublicKey caller_key = call.client_key.value_or(PublicKey{});
    if (call.headers.path == "/lemark.v1.Validator/RegisterStreamKey") {
      // The callers are unknown, so they share one limit of calls.
      return start_call_thread(call.loop, PublicKey{}, max_request_bytes,
                               [this, caller_key](http2::BlockingStream& stream) {
                                 return register_stream_key(stream, caller_key);
                               });
    }
    const PublicKey key = resolve_stream_key(caller_key);
    if (call.headers.path == "/lemark.v1.Validator/GetValidatorStatus") {
      if (!is_party(get_configurations()->get_latest(), key))
        throw_error(ErrorCode::permission_denied, "the caller's key is not a party's");
      return start_call_thread(call.loop, key, max_request_bytes,
                               [this](http2::BlockingStream& stream) { return report_status(stream); });
    }
    if (call.headers.path != "/lemark.v1.Validator/StreamTrace") return nullptr;
    const std::optional<ReplicaId> replica = find_replica(*get_configurations(), key);
    if (!replica) {
      throw_error(ErrorCode::permission_denied,
                  "the caller's key is not a replica's in the genesis file or in {}",
                  options_.history_path.filename().string());
    }
    return start_call_thread(
        call.loop, key, max_answer_bytes,
        [this, replica, key](http2::BlockingStream& stream) { return poll_replica(stream, *replica, key); });
  }

  SharedStream start_call_thread(http2::EventLoop& loop, const PublicKey& key, size_t max_message_bytes,
                                 std::function<http2::Status(http2::BlockingStream&)> handle_call) {
    std::list<std::future<void>>& calls = calls_by_key_[key];
    calls.remove_if(
        [](const auto& call) { return call.wait_for(Duration::zero()) == std::future_status::ready; });
    if (calls.size() >= max_calls_per_key)
      throw_error(ErrorCode::overloaded, "the caller has {} calls in progress, its limit", calls.size());
    auto stream = std::make_shared<http2::BlockingStream>(loop, max_message_bytes);
    calls.push_back(std::async(std::launch::async, [stream, handle_call = std::move(handle_call)]() noexcept {
      const Result<http2::Status> result = capture_error([&] { return handle_call(*stream); });
      const auto* error = std::get_if<Error>(&result);
      stream->post_finish(error != nullptr ? http2::to_status(*error) : std::get<http2::Status>(result));
    }));
    return stream;
  }

  http2::Status poll_replica(http2::BlockingStream& stream, ReplicaId replica, const PublicKey& key) {
    update_membership();
    const uint64_t stream_number = validator_.open_stream(replica, key);
    bool requests_links = true;
    while (const std::optional<PollRequest> request = validator_.wait_for_poll(replica, stream_number)) {
      v1::TracePoll poll;
      poll.set_segment_number(request->position.file_number);
      poll.set_offset(request->position.offset);
      poll.set_incarnation(request->incarnation);
      poll.set_checkpoint_segment_number(request->checkpoint_file_number);
      poll.set_has_violation(request->has_violation);
      poll.set_pruning_permit(std::string(to_string_view(request->pruning_permit)));
      // An unreadable history file does not end the stream.
      const auto known = capture_error([this] { return get_configurations(); });
      const auto* history = requests_links ? std::get_if<0>(&known) : nullptr;
      if (history != nullptr) poll.set_first_configuration_number((*history)->get_latest().number + 1);
      stream.post_message(poll.SerializeAsString());
      const std::optional<Bytes> answer = stream.read_message();
      if (!answer) break;
      const auto message = http2::parse_proto<v1::TraceAnswer>(*answer);
      if (history != nullptr) requests_links = try_adopt_links(replica, **history, message);
      validator_.add_answer(replica, *request, from_proto(message));
    }
    validator_.close_stream(replica, stream_number);
    return {http2::StatusCode::unavailable, "the validator closed the stream"};
  }

  http2::Status report_status(http2::BlockingStream& stream) {
    const std::optional<Bytes> message = stream.read_message();
    if (!message) return {http2::StatusCode::invalid_argument, "the call has no request"};
    const auto request = http2::parse_proto<v1::GetValidatorStatusRequest>(*message);
    update_membership();
    const LiveStatus status = validator_.get_status(
        std::min(std::chrono::milliseconds(request.catch_up_timeout_ms()), max_catch_up_timeout));
    const double lag_ms = std::chrono::duration<double, std::milli>(status.lag).count();
    auto json = describe_report(status.report);
    json["lag_ms"] = lag_ms;
    v1::GetValidatorStatusResponse response;
    response.set_report_json(json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    response.set_report_text(fmt::format("{}lag: {:.0f} ms\n", format_report(status.report), lag_ms));
    response.mutable_lag_counts()->Add(status.lag_counts.begin(), status.lag_counts.end());
    stream.post_message(response.SerializeAsString());
    return {};
  }

  const ValidatorServerOptions options_;
  const Configuration genesis_;
  std::mutex fetch_mutex_;
  std::mutex mutex_;  // Guards the next six members.
  std::shared_ptr<const ConfigurationHistory> fetched_history_;
  std::shared_ptr<const ConfigurationHistory> longest_history_;  // Of fetched_history_ and history_, or null.
  std::optional<std::pair<std::filesystem::file_time_type, uintmax_t>> history_version_;
  Result<std::shared_ptr<const ConfigurationHistory>> history_;
  std::map<PublicKey, std::shared_ptr<http2::Quota>> quotas_;
  std::map<PublicKey, PublicKey> stream_keys_;  // By the key of the replica.
  std::mutex membership_mutex_;
  std::shared_ptr<const ConfigurationHistory> membership_history_;
  LiveValidator validator_;
  std::optional<PageServer> page_server_;
  std::map<PublicKey, std::list<std::future<void>>> calls_by_key_;  // Only the server's thread uses it.
  std::optional<http2::Server> server_;
};

ValidatorServer::ValidatorServer(const ValidatorServerOptions& options, const SigningKey& key)
    : state_(std::make_unique<State>(options, key)) {}

ValidatorServer::~ValidatorServer() = default;

void ValidatorServer::update_membership() { state_->update_membership(); }

LiveValidator& ValidatorServer::get_validator() { return state_->get_validator(); }

}  // namespace lemark
