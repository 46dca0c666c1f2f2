#pragma once

#include <deque>
#include <thread>

#include "client/client.h"
#include "tools/bench/arrival_schedule.h"
#include "tools/bench/recorder.h"
#include "tools/bench/resubmitter.h"

namespace lemark {

// The clients of the members that a run acts as. It records their requests if asked to. Thread-safe.
class MemberPool {
 public:
  // Acts as options.member_names or, if that is empty, as every active member whose key is available.
  explicit MemberPool(const BenchOptions& options);

  const Configuration& get_configuration() const { return *configuration_; }
  size_t get_member_count() const { return members_.size(); }
  size_t get_connection_count() const { return connection_count_; }
  const MemberRecord& get_member(size_t member_index) const { return *members_[member_index].record; }
  std::optional<size_t> find_member_index(std::string_view name) const;
  // The members that share the load, including those of other processes if options.is_ledger_wide.
  size_t get_population_size() const { return population_size_; }
  // The index of the member in the population. Its share of the load is proportional to 1 / (rank + 1).
  size_t get_rank(size_t member_index) const { return members_[member_index].rank; }
  std::vector<MemberRate> list_rates() const;
  // This process's part of a count that the population shares equally.
  size_t scale_count(size_t total_count) const { return total_count * members_.size() / population_size_; }
  uint64_t get_resubmission_count() const { return resubmission_count_; }

  // A member's transfers rotate over its connections.
  void submit_transfer(size_t member_index, TransferRequest transfer, Callback<TransferAnswer> callback);
  // With resubmission or bulk files, this uses a further connection with the library's batching and retries.
  void submit_bulk_transfer(size_t member_index, TransferRequest transfer, Callback<TransferAnswer> callback);
  // For a created_at from resolve_created_at. After AM05, repeats the transfer if the original has another
  // time.
  void submit_resolved_transfer(size_t member_index, TransferRequest transfer,
                                Callback<TransferAnswer> callback);
  void read_balance(size_t member_index, BalanceQuery query, ReplicaId replica,
                    Callback<BalanceAnswer> callback);
  void read_status(size_t member_index, StatusQuery query, ReplicaId replica,
                   Callback<TransferAnswer> callback);
  void resolve_created_at(size_t member_index, std::string reference, Callback<Timestamp> callback);
  // Requires options.follows_feeds.
  Client& get_follower(size_t member_index) { return *members_[member_index].follower; }
  void flush_record();

 private:
  struct Member {
    const MemberRecord* record = nullptr;
    size_t rank = 0;
    MemberRate rate;
    std::shared_ptr<ClientContext> context;
    std::vector<std::unique_ptr<Client>> writers;
    std::atomic<size_t> transfer_count = 0;
    // Separate from the writers, so that the busiest member's work spreads over two threads.
    std::unique_ptr<Client> reader;
    std::unique_ptr<Client> follower;
    std::unique_ptr<Client> bulk_writer;
    std::unique_ptr<Client> status_poller;
    std::unique_ptr<Resubmitter> resubmitter;

    void send_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback);
    void poll_status(const TransferRequest& transfer, Callback<TransferAnswer> callback) const;
  };

  void assign_rates(const BenchOptions& options);
  void create_contexts(const BenchOptions& options, const ConfigurationHistory& history);
  void create_clients(const BenchOptions& options, const std::vector<Identity>& identities);
  void start_resubmitters(const BenchOptions& options);

  std::shared_ptr<const Configuration> configuration_;
  std::optional<Recorder> recorder_;
  std::deque<Member> members_;
  size_t connection_count_ = 0;
  size_t population_size_ = 0;
  std::atomic<uint64_t> resubmission_count_ = 0;
  std::jthread resubmission_thread_;  // Last, so that it stops first.
};

}  // namespace lemark
