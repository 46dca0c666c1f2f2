#include "unit/client/mock_cluster.h"

#include <thread>

#include "client/replica_tracker.h"
#include "common/compression.h"
#include "http2/server.h"
#include "rpc/compact_receipts.h"
#include "rpc/conversions.h"
#include "rpc/member_conversions.h"
#include "testing/test_genesis.h"
#include "transport/socket_address.h"

namespace lemark {
namespace {

constexpr Term mock_term = 1;
constexpr Duration poll_interval = std::chrono::milliseconds(1);

// Passes each request to `answer_request`, in order, and again later for as long as that returns false.
class MockStream final : public http2::Stream {
 public:
  using AnswerFunction = std::function<bool(http2::Stream&, ByteView request)>;

  MockStream(AnswerFunction answer_request, bool ends_with_input)
      : answer_request_(std::move(answer_request)), ends_with_input_(ends_with_input) {}

 private:
  void handle_message(ByteView message) override {
    requests_.push_back(to_bytes(message));
    if (requests_.size() == 1) answer_requests();
  }

  void handle_input_end() override {
    if (ends_with_input_) finish_output();
  }

  void answer_requests() {
    for (; is_open() && !requests_.empty(); requests_.pop_front()) {
      if (answer_request_(*this, requests_.front())) continue;
      get_loop().schedule_task(http2::Clock::now() + poll_interval,
                               [self = share_as<MockStream>()] { self->answer_requests(); });
      return;
    }
  }

  const AnswerFunction answer_request_;
  const bool ends_with_input_;
  std::deque<Bytes> requests_;
};

}  // namespace

class MockCluster::Service {
 public:
  Service(MockCluster& cluster, const ReplicaRecord& record) : cluster_(cluster), id_(record.id) {
    const auto accept_call = [this](const http2::IncomingCall& call) {
      return std::make_shared<MockStream>(std::bind_front(&Service::answer_request, this, call.headers.path),
                                          call.headers.path.ends_with("/Submit"));
    };
    const auto find_quota = [quota = std::make_shared<http2::Quota>(http2::QuotaLimits())](const PublicKey&) {
      return quota;
    };
    server_.emplace(
        http2::ServerOptions{
            .listen_address = record.client_address, .find_quota = find_quota, .accept_call = accept_call},
        issue_server_identity(make_replica_key(id_)));
  }

  void stop_server() {
    is_stopped_ = true;
    server_.reset();
  }

  MockBehavior behavior;
  MockLog log;
  Duration distance{};  // Delays the status, whatever the behavior.

 private:
  LogIndex get_commit_index() const { return cluster_.leaves_.size() - 1; }

  bool answer_request(const std::string& path, http2::Stream& stream, ByteView encoded) {
    const std::lock_guard lock(cluster_.mutex_);
    if (path.ends_with("/Submit")) {
      const auto request = http2::parse_proto<v1::SubmitRequest>(encoded);
      if (const auto response = answer_submission(request)) stream.send_proto(*response);
      for (const v1::SubmitRequest& further_request : request.further_requests()) {
        if (const auto response = answer_submission(further_request)) stream.send_proto(*response);
      }
    } else if (behavior.is_silent) {
      return false;
    } else if (path.ends_with("/Read")) {
      stream.get_loop().schedule_task(
          http2::Clock::now() + behavior.read_delay,
          [self = stream.shared_from_this(), response = answer_reads(http2::parse_proto<v1::ReadRequest>(
                                                 encoded))] { self->send_proto(response); });
    } else if (path.ends_with("/Watch") && behavior.on_watch) {
      behavior.on_watch();
      v1::WatchResponse response;
      response.set_next_cursor(get_commit_index());
      response.set_commit_index(get_commit_index());
      stream.send_proto(response);
      stream.finish_output();
    } else if (path.ends_with("/Watch") && behavior.lost_payload_index) {
      stream.send_proto(to_proto(WatchAnswer{.ranges = {cluster_.build_receipt(*behavior.lost_payload_index)},
                                             .next_cursor = get_commit_index(),
                                             .commit_index = get_commit_index()}));
      stream.finish_output();
    } else if (path.ends_with("/GetSignedTransfer") && behavior.lost_payload_index) {
      stream.finish_output(
          {http2::StatusCode::unavailable, "entries 1 to 1 were lost in a disaster recovery"});
    } else if (path.ends_with("/FindPayments")) {
      stream.send_proto(
          to_proto(behavior.find_payments(from_proto(http2::parse_proto<v1::FindPaymentsRequest>(encoded)))));
      stream.finish_output();
    } else if (path.ends_with("/GetReplicaStatus")) {
      if (!reserve_status_answer()) return false;
      const auto response = to_proto(ReplicaStatus{
          .id = id_,
          .term = mock_term,
          .leader = behavior.reported_leader.value_or(cluster_.leader_),
          .commit_index = get_commit_index(),
          .format_version = behavior.reported_format_version.value_or(cluster_.format_version_)});
      stream.get_loop().schedule_task(http2::Clock::now() + distance + behavior.status_delay,
                                      [self = stream.shared_from_this(), response] {
                                        self->send_proto(response);
                                        self->finish_output();
                                      });
    } else {
      stream.finish_output({http2::StatusCode::unimplemented, path});
    }
    return true;
  }

  ReadAnswer answer_query(const BalanceQuery& query) const {
    const auto account = cluster_.ledger_->find_committed_account(query.account, query.currency);
    if (!account) return Error(ErrorCode::not_found, "no such account");
    BalanceAnswer answer{account->balance_minor, account->debit_cap_minor, account->sequence,
                         get_commit_index()};
    const auto earlier =
        cluster_.ledger_->find_earlier_account(query.account, query.currency, query.earlier_index);
    if (earlier && query.earlier_index > 0)
      answer.earlier = EarlierBalance{earlier->balance_minor, earlier->sequence};
    return answer;
  }

  v1::ReadResponse answer_reads(const v1::ReadRequest& request) {
    v1::ReadResponse response;
    uint64_t query_id = request.first_query_id();
    const auto log_and_answer = [this](const auto& query) -> ReadAnswer {
      log.min_commit_indexes.push_back(query.min_commit_index);
      return answer_query(query);
    };
    for (const auto& query : request.queries()) {
      auto& answer = *response.add_answers() =
          to_proto(query_id++, std::visit(log_and_answer, from_proto(query)));
      if (answer.has_balance() && behavior.edit_balance_response)
        behavior.edit_balance_response(*answer.mutable_balance());
      if (answer.has_status() && behavior.edit_status_response)
        behavior.edit_status_response(*answer.mutable_status());
    }
    if (behavior.edit_read_response) behavior.edit_read_response(response);
    return response;
  }

  std::optional<v1::SubmitResponse> answer_submission(const v1::SubmitRequest& request) {
    const SharedBytes encoded =
        request.uncompressed_size() == 0
            ? SharedBytes(request.batch())
            : decompress_bytes(to_byte_view(request.batch()), request.uncompressed_size());
    const SharedBatch batch = encoded.empty() ? nullptr : parse_batch(encoded);
    if (batch) log.batches.push_back(cluster_.batches_.emplace_back(batch));
    if (behavior.is_silent || (batch && behavior.ignores_batches)) return std::nullopt;
    SubmitUpdate update;
    if (cluster_.leader_ != id_ && (!request.forward() || cluster_.leader_ == no_replica)) {
      update = {.error = Error(ErrorCode::not_leader, "not the leader"), .leader_hint = cluster_.leader_};
    } else if (batch) {
      if (behavior.refuse_batch) update.error = behavior.refuse_batch();
      if (!update.error) update = cluster_.execute_batch(batch);
    }
    if (behavior.sends_compact_leaves) {
      for (ReceiptRun& run : update.receipts) compact_leaves(*batch, run);
    }
    update.is_final = true;
    v1::SubmitResponse response = to_proto(update);
    response.set_request_id(request.request_id());
    response.set_format_version(behavior.reported_format_version.value_or(cluster_.format_version_));
    if (batch && behavior.edit_submit_response) behavior.edit_submit_response(response);
    return response;
  }

  StatusAnswer answer_query(const StatusQuery& query) const {
    StatusAnswer answer{.commit_index = get_commit_index()};
    std::optional<LogIndex> index;
    if (const auto* key = std::get_if<ReferenceKey>(&query.key)) {
      index = cluster_.ledger_->find_reference(key->member, key->reference);
      if (key->created_at && *key->created_at < cluster_.ledger_->get_committed_retention_horizon()) {
        answer.status = TransferStatus::expired;
      }
    } else if (const auto id = std::get<EntryId>(query.key); id.index <= get_commit_index()) {
      answer.status = TransferStatus::invalid;
      if (id.term == mock_term) index = id.index;
    }
    if (index) {
      answer.status = TransferStatus::committed;
      answer.id = {mock_term, *index};
      if (query.include_receipt) answer.receipt = cluster_.build_receipt(*index);
    }
    return answer;
  }

  // Each status of the nearest replica permits one of every other, unless a test has made it fail. A stalled
  // thread of a loaded host would otherwise make the client leave that replica.
  bool reserve_status_answer() {
    const Service* nearest = cluster_.nearest_service_;
    if (nearest == this) {
      for (const auto& service : cluster_.services_) service->may_answer_status_ = true;
    }
    return nearest == nullptr || nearest->is_stopped_ || nearest->behavior.is_silent ||
           nearest->behavior.status_delay > Duration() || std::exchange(may_answer_status_, false);
  }

  MockCluster& cluster_;
  const ReplicaId id_;
  bool may_answer_status_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::optional<http2::Server> server_;
};

MockCluster::MockCluster(size_t replica_count, FormatVersion format_version)
    : genesis_(make_test_genesis(replica_count, 2)), format_version_(format_version) {
  const std::vector<uint16_t> ports = find_free_ports(replica_count);
  for (ReplicaRecord& replica : genesis_.replicas) {
    replica.client_address = fmt::format("127.0.0.1:{}", ports[replica.id]);
  }
  ledger_ = std::make_unique<Ledger>(genesis_, 1);
  for (const ReplicaRecord& replica : genesis_.replicas)
    services_.push_back(std::make_unique<Service>(*this, replica));
  context_ = std::make_shared<ClientContext>(ConfigurationHistory(genesis_), 2);
}

// A service reads the others, so all stop before the first is destroyed.
MockCluster::~MockCluster() {
  context_.reset();
  for (const auto& service : services_) service->stop_server();
}

std::unique_ptr<Client> MockCluster::create_client(ClientOptions options, const std::string& member,
                                                   const std::optional<SigningKey>& key) {
  return std::make_unique<Client>(context_, member, key.value_or(make_test_key(member)), std::move(options));
}

// The tracker keeps the least round trip of each replica, which no real poll undercuts.
void MockCluster::set_nearest_replica(ReplicaId replica) {
  const std::lock_guard lock(mutex_);
  for (const auto& service : services_)
    service->distance = std::chrono::milliseconds(service == services_[replica] ? 0 : 10);
  nearest_service_ = services_[replica].get();
  const ReplicaStatus status{.id = replica, .format_version = format_version_};
  context_->get_tracker().finish_poll(replica, &status, Clock::now());
}

void MockCluster::set_format_version(FormatVersion version) {
  const std::lock_guard lock(mutex_);
  format_version_ = version;
}

void MockCluster::set_leader(ReplicaId leader) {
  const std::lock_guard lock(mutex_);
  leader_ = leader;
}

void MockCluster::set_behavior(ReplicaId replica, MockBehavior behavior) {
  const std::lock_guard lock(mutex_);
  services_[replica]->behavior = std::move(behavior);
}

void MockCluster::stop_replica(ReplicaId replica) { services_[replica]->stop_server(); }

MockLog MockCluster::get_log(ReplicaId replica) {
  const std::lock_guard lock(mutex_);
  return services_[replica]->log;
}

std::vector<SharedBatch> MockCluster::list_batches() {
  const std::lock_guard lock(mutex_);
  return batches_;
}

void MockCluster::wait_for_batches(ReplicaId replica, size_t batch_count) {
  const auto deadline = Clock::now() + std::chrono::minutes(1);
  while (get_log(replica).batches.size() < batch_count) {
    if (Clock::now() > deadline)
      throw_error(ErrorCode::unavailable, "r{} got fewer than {} batches", replica, batch_count);
    std::this_thread::sleep_for(poll_interval);
  }
}

SubmitUpdate MockCluster::execute_batch(const SharedBatch& batch) {
  verify_batch_signature(genesis_.origin, *batch);
  const FrameOutput output =
      ledger_->execute_frame({.term = mock_term,
                              .ledger_time = std::max(get_current_timestamp(), ledger_->get_time()),
                              .batches = {&batch, 1},
                              .ends_with_checkpoint = true,
                              .salt_key = SaltKey{},
                              .version = format_version_4});
  for (size_t offset = 0; offset < output.leaves.size(); ++offset)
    leaves_.push_back(to_bytes(output.leaves.get_leaf(offset)));
  const Checkpoint checkpoint{{mock_term, leaves_.size() - 1},
                              compute_root(ledger_->get_tree().get_node_reader(), leaves_.size())};
  ledger_->commit_through(checkpoint.id.index);
  certificate_ =
      std::make_shared<CommitCertificate>(make_test_certificate(checkpoint, genesis_.get_voters()));

  SubmitUpdate update;
  LogIndex next_index = output.first_index;
  for (uint32_t offset = 0; offset < output.results.size(); ++offset) {
    const auto& [disposition, result] = output.results[offset];
    if (disposition == Disposition::appended) {
      update.pending.push_back({offset, 1, {mock_term, next_index}});
      update.receipts.push_back({offset, build_receipt(next_index++)});
    } else if (disposition == Disposition::retry) {
      update.receipts.push_back({offset, build_receipt(result.detail)});
    } else if (disposition == Disposition::too_old) {
      update.expired_offsets.push_back(offset);
    } else if (disposition == Disposition::reference_used) {
      update.skipped_transfers.push_back({offset, SkipReason::reference_used});
    } else if (disposition == Disposition::search_required) {
      update.skipped_transfers.push_back({offset, SkipReason::search_required});
    } else if (disposition == Disposition::out_of_order) {
      update.skipped_transfers.push_back({offset, SkipReason::out_of_order});
    } else {
      update.error = Error(ErrorCode::unavailable, "created_at is in the future");
    }
  }
  return update;
}

ReceiptRange MockCluster::build_receipt(LogIndex index) const {
  ReceiptRange range{.first_index = index, .certificate = certificate_};
  range.leaves.append_encoded(leaves_[index]);
  range.range_proof = build_range_proof(ledger_->get_tree().get_node_reader(), index, 1, leaves_.size());
  return range;
}

std::future<Result<TransferAnswer>> start_transfer(Client& client, const TransferRequest& transfer) {
  auto promise = std::make_shared<std::promise<Result<TransferAnswer>>>();
  client.submit_transfer_async(
      transfer, [promise](Result<TransferAnswer> result) { promise->set_value(std::move(result)); });
  return promise->get_future();
}

TransferRequest make_transfer(std::string reference) {
  return {.reference = std::move(reference),
          .created_at = get_current_timestamp(),
          .debtor_account = "bank01",
          .creditor_account = "bank02",
          .amount_minor = 100,
          .currency = "EUR"};
}

}  // namespace lemark
