// SubmitProposal. Any party may send 8 MiB, so the proposal is decoded and its signatures are verified on a
// worker thread, in the party's share, before the replica thread sees it.

#include "server/proposal_call.h"

#include "common/codec.h"

namespace lemark {
namespace {

using ProposalCall = UnaryCall<v1::SubmitProposalRequest, v1::SubmitProposalResponse>;

SignedProposal verify_encoded_proposal(const ConfigurationHistory& history, ByteView encoded) {
  auto signed_proposal = decode_value<SignedProposal>(encoded);
  const Configuration& next = signed_proposal.proposal.configuration;
  const uint64_t latest_number = history.get_latest().number;
  if (next.number > latest_number + 1) {
    throw_error(ErrorCode::unavailable,
                "the proposal creates configuration {}, but the replica's current configuration is {}",
                next.number, latest_number);
  }
  // Former governors can still sign for an old configuration. Only a proposal that has executed gets further.
  const Configuration* existing = history.find_configuration(next.number);
  const bool has_executed = next.number > 0 && existing != nullptr && *existing == next;
  const Configuration& base =
      has_executed ? *history.find_configuration(next.number - 1) : history.get_latest();
  validate_proposal_base(base, signed_proposal.proposal);
  verify_proposal_signatures(base, signed_proposal);
  return signed_proposal;
}

void handle_submit_proposal(ServiceContext& context, ProposalCall& call) {
  call.begin_client_request();
  // It keeps `call` alive.
  const auto callback = call.create_callback<std::string>([](const std::string& link) {
    v1::SubmitProposalResponse response;
    response.set_link(link);
    return response;
  });
  call.post_request([&context, &call, callback](Replica& replica) {
    const ByteView encoded = to_byte_view(call.get_request().signed_proposal());
    context.workers.submit_fair_task(
        call.get_caller().usage->worker_share, encoded.size(),
        [&context, callback, encoded, history = replica.get_configurations()] {
          auto result = capture_error([&] { return verify_encoded_proposal(*history, encoded); });
          context.host.post_request([callback, result = std::move(result)](Replica& target) {
            if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
            target.submit_proposal(std::get<SignedProposal>(result), callback);
          });
        });
  });
}

}  // namespace

void add_proposal_method(RpcServer& server) {
  server.add_unary_method("/lemark.v1.Ledger/SubmitProposal", handle_submit_proposal,
                          http2::default_max_message_bytes);
}

}  // namespace lemark
