#pragma once

// The AM05 of a transfer in queue mode has no entry with that transfer's created_at. Without the mode, the
// transfer would execute once its original has left the duplicate window. So its reference is held first.

#include "client/backoff.h"
#include "client/types.h"

namespace lemark {

class Connections;
class Submitter;

// Returns the reference of the entry that holds each line of `list`.
std::string format_list_reference(std::string_view list);

// Returns the request with which `member` holds the reference of `transfer` permanently.
TransferRequest create_hold_request(std::string_view member, const TransferRequest& transfer);

// Returns a callback that passes its result to `callback` once `request` has an answer. If that fails,
// `callback` gets an error with an unknown outcome. Both references must outlive the result.
Callback<TransferAnswer> answer_after_hold(Connections& connections, Submitter& submitter,
                                           TransferRequest request, TimePoint deadline,
                                           Callback<TransferAnswer> callback);

}  // namespace lemark
