#pragma once

#include <deque>

#include "client/client.h"
#include "tools/bench/options.h"
#include "tools/bench/recorder.h"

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

  // A member's transfers rotate over its connections.
  void submit_transfer(size_t member_index, TransferRequest transfer, Callback<TransferAnswer> callback);
  // For a created_at from resolve_created_at. After AM05, repeats the transfer if the original has another
  // time.
  void submit_resolved_transfer(size_t member_index, TransferRequest transfer,
                                Callback<TransferAnswer> callback);
  void read_balance(size_t member_index, BalanceQuery query, ReplicaId replica,
                    Callback<BalanceAnswer> callback);
  void read_status(size_t member_index, StatusQuery query, ReplicaId replica,
                   Callback<TransferAnswer> callback);
  void resolve_created_at(size_t member_index, std::string reference, Callback<Timestamp> callback);
  void flush_record();

 private:
  struct Member {
    const MemberRecord* record = nullptr;
    std::vector<std::unique_ptr<Client>> writers;
    std::atomic<size_t> transfer_count = 0;
    // Separate from the writers, so that the busiest member's work spreads over two threads.
    std::unique_ptr<Client> reader;
  };

  std::shared_ptr<ClientContext> context_;
  std::shared_ptr<const Configuration> configuration_;
  std::optional<Recorder> recorder_;
  std::deque<Member> members_;
  size_t connection_count_ = 0;
};

}  // namespace lemark
