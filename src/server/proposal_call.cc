// SubmitProposal. Any party may send 8 MiB, so the proposal is decoded and its signatures are verified on a
// worker thread, in the party's share, before the replica thread sees it.

#include "server/proposal_call.h"

#include "common/codec.h"
#include "receipt/shortcut.h"

namespace lemark {
namespace {

// For the records other than debit caps, of which there are at most 4,096.
constexpr size_t max_record_list_bytes = size_t{1} << 20;
// The replica thread handles about five times as many bytes of proposals in a microsecond.
constexpr size_t paced_bytes_per_microsecond = 10;

using ProposalCall = UnaryCall<v1::SubmitProposalRequest, v1::SubmitProposalResponse>;

// Reads a Value without keeping it, and subtracts the memory that its lists would take from
// `remaining_bytes`.
template <typename Value>
void charge_list_memory(ByteReader& reader, const Value& prototype, size_t& remaining_bytes) {
  if constexpr (RecordField<Value>) {
    std::apply([&](const auto&... fields) { (charge_list_memory(reader, fields, remaining_bytes), ...); },
               Value::tie_fields(prototype));
  } else if constexpr (requires { prototype.get_allocator(); } && !std::is_same_v<Value, std::string>) {
    const typename Value::value_type element{};
    const size_t count = reader.read_value<uint32_t>();
    if (count * sizeof element > remaining_bytes)
      throw_error(ErrorCode::invalid_argument, "the proposal has a list of {} records, too many for its size",
                  count);
    remaining_bytes -= count * sizeof element;
    for (size_t index = 0; index < count; ++index) charge_list_memory(reader, element, remaining_bytes);
  } else {
    reader.read_value<Value>();
  }
}

SignedProposal verify_encoded_proposal(const ConfigurationHistory& history, ByteView encoded) {
  // An invalid record can take 20 times as much memory as input, and a valid debit cap just over 3 times.
  size_t remaining_bytes = 4 * encoded.size() + max_record_list_bytes;
  ByteReader reader(encoded);
  charge_list_memory(reader, SignedProposal(), remaining_bytes);
  auto signed_proposal = decode_value<SignedProposal>(encoded);
  const Configuration& next = signed_proposal.proposal.configuration;
  const uint64_t latest_number = history.get_latest().number;
  if (next.number > latest_number + 1) {
    throw_error(ErrorCode::unavailable,
                "the proposal creates configuration {}, but the replica's current configuration is {}",
                next.number, latest_number);
  }
  if (verify_suspended_freeze(history.get_latest(), signed_proposal) != nullptr) return signed_proposal;
  // Former governors can still sign for an old configuration. Only a proposal that has executed gets further.
  const Configuration& base = has_executed(history, signed_proposal.proposal)
                                  ? *history.find_configuration(next.number - 1)
                                  : history.get_latest();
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
    const void* party = call.get_caller().usage.get();
    const Duration interval(encoded.size() / paced_bytes_per_microsecond);
    // This saves the verification of what would be refused afterwards.
    if (const auto error = context.proposal_pacer.find_refusal(party, interval)) return callback(*error);
    context.workers.submit_fair_task(
        call.get_caller().usage->worker_share, encoded.size(),
        [&context, callback, encoded, history = replica.get_configurations(), party, interval] {
          const auto result = std::make_shared<const Result<SignedProposal>>(
              capture_error([&] { return verify_encoded_proposal(*history, encoded); }));
          context.host.post_request([&context, callback, result, party, interval](Replica& /*replica*/) {
            if (const auto* error = std::get_if<Error>(result.get())) return callback(*error);
            context.proposal_pacer.add_request<std::string>(
                party, interval, callback, [&context, result](const Callback<std::string>& answer) {
                  context.host.get_replica().submit_proposal(std::get<SignedProposal>(*result), answer);
                });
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
