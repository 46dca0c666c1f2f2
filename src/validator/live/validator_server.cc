#include "validator/live/validator_server.h"

#include <nlohmann/json.hpp>

#include "common/text.h"
#include "http/page_server.h"
#include "lemark/v1/validator.grpc.pb.h"
#include "rpc/conversions.h"
#include "rpc/credentials.h"
#include "validator/live/metrics.h"

namespace lemark {
namespace {

constexpr std::chrono::milliseconds max_catch_up_timeout = std::chrono::seconds(60);
constexpr int max_thread_count = 4 * max_replica_count;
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

PollAnswer from_proto(const v1::TraceAnswer& message) {
  PollAnswer answer{.is_complete = message.is_complete()};
  if (!message.damage().empty()) answer.damage = "the replica reports " + quote_text(message.damage());
  for (const v1::TraceAnswer::Chunk& chunk : message.chunks()) {
    answer.chunks.push_back(
        {{chunk.segment_number(), chunk.offset()}, to_bytes(to_byte_view(chunk.records()))});
  }
  return answer;
}

}  // namespace

class ValidatorServer::State : public v1::Validator::Service {
 public:
  State(const ValidatorServerOptions& options, const SigningKey& key)
      : options_(options),
        genesis_(load_genesis(options.genesis_path)),
        validator_(options.validation, load_history(), key),
        credentials_(
            std::make_shared<ReloadableServerCredentials>(issue_server_identity(key, certificate_lifetime))) {
    const std::vector<PartyRecord> validators = load_history().get_latest().validators;
    if (validators.empty() || validators.front().public_key != key.get_public_key()) {
      throw_error(ErrorCode::permission_denied,
                  "the key is not that of the first validator in the latest configuration of {} and {}",
                  options.genesis_path.string(), options.history_path.string());
    }
    if (!options.metrics_listen_address.empty()) {
      page_server_.emplace(options.metrics_listen_address, create_monitoring_pages(validator_));
    }
    grpc::ServerBuilder builder;
    builder.SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(max_thread_count));
    add_tls_port(builder, options.listen_address, credentials_);
    server_ = builder.RegisterService(this).BuildAndStart();
    if (!server_) throw_error(ErrorCode::io_failure, "cannot listen on {}", options.listen_address);
  }

  ~State() override {
    validator_.stop_streams();
    server_->Shutdown(std::chrono::system_clock::now());
  }

  LiveValidator& get_validator() { return validator_; }

  grpc::Status StreamTrace(grpc::ServerContext* context,
                           grpc::ServerReaderWriter<v1::TracePoll, v1::TraceAnswer>* stream) override {
    const PublicKey key = get_caller_key(*context).value_or(PublicKey{});
    const Result<ReplicaId> caller = capture_error([&] { return find_replica(key); });
    if (const auto* error = std::get_if<Error>(&caller)) return to_grpc_status(*error);
    const ReplicaId replica = std::get<ReplicaId>(caller);
    const uint64_t stream_number = validator_.open_stream(replica, key);
    while (const std::optional<PollRequest> request = validator_.wait_for_poll(replica, stream_number)) {
      v1::TracePoll poll;
      poll.set_segment_number(request->position.segment_number);
      poll.set_offset(request->position.offset);
      poll.set_checkpoint_segment_number(request->checkpoint_segment_number);
      v1::TraceAnswer answer;
      if (!stream->Write(poll) || !stream->Read(&answer)) break;
      validator_.add_answer(replica, *request, from_proto(answer));
    }
    return {grpc::UNAVAILABLE, "the validator closed the stream"};
  }

  grpc::Status GetValidatorStatus(grpc::ServerContext* context, const v1::GetValidatorStatusRequest* request,
                                  v1::GetValidatorStatusResponse* response) override {
    const Result<bool> is_permitted = capture_error([&] {
      return is_party(load_history().get_latest(), get_caller_key(*context).value_or(PublicKey{}));
    });
    if (const auto* error = std::get_if<Error>(&is_permitted)) return to_grpc_status(*error);
    if (!std::get<bool>(is_permitted)) return {grpc::PERMISSION_DENIED, "the caller's key is not a party's"};
    const LiveStatus status = validator_.get_status(
        std::min(std::chrono::milliseconds(request->catch_up_timeout_ms()), max_catch_up_timeout));
    const double lag_ms = std::chrono::duration<double, std::milli>(status.lag).count();
    auto json = describe_report(status.report);
    json["lag_ms"] = lag_ms;
    response->set_report_json(json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    response->set_report_text(fmt::format("{}lag: {:.0f} ms\n", format_report(status.report), lag_ms));
    response->mutable_lag_counts()->Add(status.lag_counts.begin(), status.lag_counts.end());
    return grpc::Status::OK;
  }

 private:
  ConfigurationHistory load_history() const { return load_optional_history(genesis_, options_.history_path); }

  ReplicaId find_replica(const PublicKey& key) const {
    for (const auto& [replica, replica_key] : collect_trusted_keys(load_history()).replica_keys) {
      if (replica_key == key) return replica;
    }
    throw_error(ErrorCode::permission_denied,
                "the caller's key is not a replica's in the genesis file or in {}",
                options_.history_path.filename().string());
  }

  const ValidatorServerOptions options_;
  const Configuration genesis_;
  LiveValidator validator_;
  std::shared_ptr<ReloadableServerCredentials> credentials_;
  std::optional<PageServer> page_server_;
  std::unique_ptr<grpc::Server> server_;
};

ValidatorServer::ValidatorServer(const ValidatorServerOptions& options, const SigningKey& key)
    : state_(std::make_unique<State>(options, key)) {}

ValidatorServer::~ValidatorServer() = default;

LiveValidator& ValidatorServer::get_validator() { return state_->get_validator(); }

}  // namespace lemark
