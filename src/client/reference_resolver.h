#pragma once

#include "client/submitter.h"

namespace lemark {

// Finds the spelling and the created_at under which the ledger knows a reference, so that a retry is
// recognised as one. Thread-safe.
//
// New transfers are stored under normalize_reference. Replicas accept any spelling, so a transfer that is
// stored under exactly the caller's spelling takes precedence.
class ReferenceResolver {
 public:
  ReferenceResolver(Connections& connections, Reader& reader, Submitter& submitter)
      : connections_(connections), reader_(reader), submitter_(submitter) {}

  void read_status(StatusQuery query, Reader::StatusOptions options, Callback<TransferAnswer> callback);
  // Reads this member's latest use of `reference` with its receipt, and waits while it is pending.
  void find_original(std::string reference, Callback<TransferAnswer> callback);
  void submit_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback);
  // Ignores the created_at of `transfer`.
  void submit_by_reference(TransferRequest transfer, Callback<TransferAnswer> callback);

 private:
  struct Call {
    TransferRequest transfer;
    Callback<TransferAnswer> callback;
    TimePoint deadline;
    bool was_unused = false;   // A lookup of this call has found no use of the reference.
    bool has_expired = false;  // If a second attempt expires too, the clock is wrong.
  };
  using SharedCall = std::shared_ptr<Call>;

  void start_lookup(const SharedCall& call);
  void submit_as_new(const SharedCall& call, LogIndex lookup_index);
  void submit_as_retry(const SharedCall& call, const Receipt& original);

  Connections& connections_;
  Reader& reader_;
  Submitter& submitter_;
};

}  // namespace lemark
