#pragma once

#include "api/open_payments.h"
#include "api/payment_search.h"
#include "api/signed_transfer.h"
#include "api/unused_references.h"
#include "api/watch.h"
#include "rpc/conversions.h"

namespace lemark {

v1::WatchRequest to_proto(const WatchQuery& query);
// Clamps max_count and wait to their limits.
WatchQuery from_proto(const v1::WatchRequest& message);
v1::WatchResponse to_proto(const WatchAnswer& answer);
WatchAnswer from_proto(const v1::WatchResponse& message);
v1::FollowResponse to_proto(FeedUpdate update);
FeedUpdate from_proto(const v1::FollowResponse& message);

v1::GetSignedTransferRequest to_proto(const SignedTransferQuery& query);
SignedTransferQuery from_proto(const v1::GetSignedTransferRequest& message);
v1::GetSignedTransferResponse to_proto(const SignedTransferAnswer& answer);
SignedTransferAnswer from_proto(const v1::GetSignedTransferResponse& message);

v1::FindPaymentsRequest to_proto(const PaymentQuery& query);
PaymentQuery from_proto(const v1::FindPaymentsRequest& message);
v1::FindPaymentsResponse to_proto(const PaymentAnswer& answer);
PaymentAnswer from_proto(const v1::FindPaymentsResponse& message);

v1::ListOpenPaymentsRequest to_proto(const OpenPaymentsQuery& query);
// Clamps max_count to its limit.
OpenPaymentsQuery from_proto(const v1::ListOpenPaymentsRequest& message);
v1::ListOpenPaymentsResponse to_proto(const OpenPaymentsAnswer& answer);
OpenPaymentsAnswer from_proto(const v1::ListOpenPaymentsResponse& message);

v1::CheckReferencesRequest to_proto(const ReferenceQuery& query);
// Throws Error(invalid_argument) unless it has the valid references of one batch.
ReferenceQuery from_proto(const v1::CheckReferencesRequest& message);
v1::CheckReferencesResponse to_proto(const ReferenceAnswer& answer);
ReferenceAnswer from_proto(const v1::CheckReferencesResponse& message);

}  // namespace lemark
