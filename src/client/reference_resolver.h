#pragma once

#include "client/submitter.h"
#include "client/transfer_merger.h"

namespace lemark {

// Sends a transfer whose reference must be new at any age as a checked one. If execution skips it with
// reference_used, this reads the original, and answers with a replay, an AM05 receipt or an error.
// A request with its own condition gets the skip instead. Thread-safe.
class ReferenceResolver {
 public:
  ReferenceResolver(Connections& connections, Reader& reader, Submitter& submitter);

  // As the methods of Client.
  void submit_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback, ChainLink link);
  void submit_by_reference(TransferRequest transfer, Callback<TransferAnswer> callback, ChainLink link);
  void submit_duplicate(TransferRequest transfer, const Receipt& original, Callback<TransferAnswer> callback,
                        TimePoint deadline);

 private:
  struct Call {
    Callback<TransferAnswer> callback;
    TimePoint deadline;
    CallRelations relations;
    bool has_created_at = true;  // Otherwise the library has chosen it.
  };

  // The chain does not defer this call, or no longer.
  void start_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback, ChainLink link);
  void send_with_current_time(TransferRequest transfer, Callback<TransferAnswer> callback, TimePoint deadline,
                              CallRelations relations);
  void send_transfer(const TransferRequest& transfer, Call call);
  // Returns a callback that resolves a skip of `transfer` before it answers `call`.
  Callback<TransferAnswer> create_resolving_callback(const TransferRequest& transfer, Call call);
  void find_original(const TransferAnswer& skipped, Call call);
  // `status` has the receipt of the original.
  void answer_with_original(TransferRequest transfer, const TransferAnswer& status, Call call);

  Connections& connections_;
  Reader& reader_;
  Submitter& submitter_;
  TransferMerger merger_;
  TransferMerger reference_merger_;  // Of the calls without created_at.
};

}  // namespace lemark
