#pragma once

#include <future>
#include <mutex>

#include "client/client.h"
#include "ledger/ledger.h"
#include "lemark/v1/ledger.pb.h"

namespace lemark {

// How one mock replica deviates from a correct one. The hooks run under the cluster's lock.
struct MockBehavior {
  bool is_silent = false;  // Reads requests and answers none.
  bool ignores_batches = false;
  Duration status_delay{};
  Duration read_delay{};
  bool sends_compact_leaves = false;
  std::optional<ReplicaId> reported_leader;
  std::optional<FormatVersion> reported_format_version;
  // Returns the error with which the batch is refused, if any.
  std::function<std::optional<Error>()> refuse_batch;
  std::function<void(v1::SubmitResponse&)> edit_submit_response;
  std::function<void(v1::GetBalanceResponse&)> edit_balance_response;
  std::function<void(v1::GetStatusResponse&)> edit_status_response;
  std::function<void(v1::ReadResponse&)> edit_read_response;
  std::function<PaymentAnswer(const PaymentQuery&)> find_payments;
  std::function<void()> on_watch;  // If set, it precedes an empty page at the end of the feed.
  // If set, each page has only this entry, and the replica reports its payload as lost.
  std::optional<LogIndex> lost_payload_index;
};

struct MockLog {
  std::vector<SharedBatch> batches;          // Every batch received, answered or not.
  std::vector<LogIndex> min_commit_indexes;  // One per read.
};

// gRPC replicas on loopback that share one ledger and commit each batch at once. r0 leads at first.
class MockCluster {
 public:
  explicit MockCluster(size_t replica_count = 3, FormatVersion format_version = format_version_4);
  ~MockCluster();

  std::unique_ptr<Client> create_client(ClientOptions options = {}, const std::string& member = "bank01",
                                        const std::optional<SigningKey>& key = {});
  const Configuration& get_genesis() const { return genesis_; }
  ClientContext& get_context() { return *context_; }
  // Makes `replica` the origin of every client, for as long as it is healthy.
  void set_nearest_replica(ReplicaId replica);
  void set_format_version(FormatVersion version);
  void set_leader(ReplicaId leader);
  void set_behavior(ReplicaId replica, MockBehavior behavior);
  void stop_replica(ReplicaId replica);
  MockLog get_log(ReplicaId replica);
  // The batches that all replicas have received, in the order of their arrival.
  std::vector<SharedBatch> list_batches();
  // Blocks until `replica` has received `batch_count` batches.
  void wait_for_batches(ReplicaId replica, size_t batch_count);

 private:
  class Service;

  SubmitUpdate execute_batch(const SharedBatch& batch);
  ReceiptRange build_receipt(LogIndex index) const;

  Configuration genesis_;
  FormatVersion format_version_;
  std::mutex mutex_;
  std::unique_ptr<Ledger> ledger_;
  std::vector<Bytes> leaves_ = {{}};
  std::shared_ptr<const CommitCertificate> certificate_;
  std::vector<SharedBatch> batches_;
  ReplicaId leader_ = 0;
  std::vector<std::unique_ptr<Service>> services_;
  const Service* nearest_service_ = nullptr;
  std::shared_ptr<ClientContext> context_;
};

// A transfer of one euro from bank01 to bank02, created now.
TransferRequest make_transfer(std::string reference);
std::future<Result<TransferAnswer>> start_transfer(Client& client, const TransferRequest& transfer);

}  // namespace lemark
