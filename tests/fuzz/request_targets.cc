// The conversions of the gRPC requests that any party can send.

#include "fuzz/fuzz_target.h"
#include "http2/stream.h"
#include "rpc/fork_conversions.h"
#include "rpc/member_conversions.h"
#include "testing/test_genesis.h"

namespace lemark::fuzz {
namespace {

template <typename... Messages>
void convert_requests(ByteView encoded) {
  (describe_failure([&] { from_proto(http2::parse_proto<Messages>(encoded)); }), ...);
}

std::vector<Bytes> create_request_seeds() {
  const CommitCertificate certificate = make_test_certificate({.id = {1, 1}}, 0b111);
  v1::FollowRequest follow;
  *follow.mutable_feed() = to_proto(WatchQuery{.member = "bank01"});
  std::vector<Bytes> seeds;
  for (const std::string& encoded :
       {follow.SerializeAsString(), follow.feed().SerializeAsString(),
        to_proto(ForkReport{certificate, ForkProof{certificate, certificate}}).SerializeAsString()})
    seeds.push_back(to_bytes(to_byte_view(encoded)));
  return seeds;
}

// The input is read as each kind of request.
void parse_request(const SharedBytes& input) {
  const ByteView encoded = input.get_view();
  describe_failure([&] { from_proto(http2::parse_proto<v1::FollowRequest>(encoded).feed()); });
  convert_requests<v1::WatchRequest, v1::GetStatusRequest, v1::GetSignedTransferRequest,
                   v1::FindPaymentsRequest, v1::ListOpenPaymentsRequest, v1::ListAccountsRequest,
                   v1::ListKeysRequest, v1::CheckReferencesRequest, v1::ReadRequest::Query, v1::Certificate,
                   v1::ForkReport>(encoded);
}

}  // namespace

std::vector<FuzzTarget> list_request_targets() { return {{"request", create_request_seeds, parse_request}}; }

}  // namespace lemark::fuzz
