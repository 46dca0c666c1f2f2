#pragma once

// Conversions between the protobuf messages of the API and the C++ types.
// Each from_proto takes untrusted input and throws Error(invalid_argument) if it is malformed.

#include "api/requests.h"
#include "lemark/v1/ledger.pb.h"

namespace lemark {

// One message of a Submit stream holds at most this many requests or responses. A sender adds no
// more once the message has submit_group_bytes.
constexpr int max_submit_group_count = 256;
constexpr size_t submit_group_bytes = size_t{256} << 10;

v1::TransactionId to_proto(EntryId id);
EntryId from_proto(const v1::TransactionId& message);
v1::Certificate to_proto(const CommitCertificate& certificate);
CommitCertificate from_proto(const v1::Certificate& message);
v1::ReceiptRange to_proto(const ReceiptRange& range);
// `certificate` is for a range that shares one, and so has none in `message`.
ReceiptRange from_proto(const v1::ReceiptRange& message,
                        std::shared_ptr<const CommitCertificate> certificate = nullptr);

// The caller sets and reads request_id.
v1::SubmitResponse to_proto(const SubmitUpdate& update);
SubmitUpdate from_proto(const v1::SubmitResponse& message);

v1::GetBalanceRequest to_proto(const BalanceQuery& query);
BalanceQuery from_proto(const v1::GetBalanceRequest& message);
v1::GetBalanceResponse to_proto(const BalanceAnswer& answer);
BalanceAnswer from_proto(const v1::GetBalanceResponse& message);

v1::GetStatusRequest to_proto(const StatusQuery& query);
StatusQuery from_proto(const v1::GetStatusRequest& message);
v1::GetStatusResponse to_proto(const StatusAnswer& answer);
// Throws Error(invalid_argument) unless `state` is that of an open payment.
PaymentState parse_payment_state(v1::PaymentState state);
StatusAnswer from_proto(const v1::GetStatusResponse& message);

v1::GetConsistencyProofRequest to_proto(const ConsistencyQuery& query);
ConsistencyQuery from_proto(const v1::GetConsistencyProofRequest& message);
v1::GetConsistencyProofResponse to_proto(const ConsistencyAnswer& answer);
ConsistencyAnswer from_proto(const v1::GetConsistencyProofResponse& message);

v1::ReadRequest::Query to_read_proto(const ReadQuery& query);
ReadQuery from_proto(const v1::ReadRequest::Query& message);
v1::ReadResponse::Answer to_proto(uint64_t query_id, const ReadAnswer& answer);
ReadAnswer from_proto(const v1::ReadResponse::Answer& message);

v1::GetReplicaStatusResponse to_proto(const ReplicaStatus& status);
ReplicaStatus from_proto(const v1::GetReplicaStatusResponse& message);

v1::GetHistoryResponse to_proto(const LinkPage& page);
LinkPage from_proto(const v1::GetHistoryResponse& message);

}  // namespace lemark
