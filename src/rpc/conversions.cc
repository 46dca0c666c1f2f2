#include "rpc/conversions.h"

#include <algorithm>

#include "common/text.h"
#include "http2/status.h"

namespace lemark {
namespace {

constexpr uint32_t max_created_day = 2'932'896;  // 9999-12-31.

struct CodeMapping {
  ErrorCode code;
  v1::SubmitError::Code submit_code;
};

// A lookup returns the first match, so the order matters where a column repeats a value.
constexpr std::array<CodeMapping, 9> code_mappings = {{
    {ErrorCode::unavailable, v1::SubmitError::UNAVAILABLE},
    {ErrorCode::invalid_argument, v1::SubmitError::INVALID_ARGUMENT},
    {ErrorCode::bad_signature, v1::SubmitError::BAD_SIGNATURE},
    {ErrorCode::permission_denied, v1::SubmitError::PERMISSION_DENIED},
    {ErrorCode::not_found, v1::SubmitError::INVALID_ARGUMENT},
    {ErrorCode::not_leader, v1::SubmitError::NOT_LEADER},
    {ErrorCode::overloaded, v1::SubmitError::OVERLOADED},
    {ErrorCode::corrupt_data, v1::SubmitError::UNAVAILABLE},
    {ErrorCode::io_failure, v1::SubmitError::UNAVAILABLE},
}};

// Falls back to `unavailable`.
template <typename Code>
const CodeMapping& find_mapping(Code code, Code CodeMapping::*column) {
  const auto* mapping = std::ranges::find(code_mappings, code, column);
  return mapping == code_mappings.end() ? code_mappings.front() : *mapping;
}

template <typename Array>
Array parse_fixed_bytes(std::string_view field_name, std::string_view bytes) {
  return to_byte_array<Array>(field_name, to_byte_view(bytes));
}

ReplicaId parse_replica_id(uint32_t id) {
  if (id >= max_replica_count) {
    throw_error(ErrorCode::invalid_argument, "replica ID {} exceeds {}", id, max_replica_count - 1);
  }
  return static_cast<ReplicaId>(id);
}

MerkleProof parse_merkle_proof(std::string_view bytes) {
  MerkleProof proof;
  proof.reserve(bytes.size() / sizeof(Digest));
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(Digest)) {
    proof.push_back(parse_fixed_bytes<Digest>("a range_proof hash", bytes.substr(offset, sizeof(Digest))));
  }
  return proof;
}

ReceiptRange parse_range_without_leaves(const v1::ReceiptRange& message,
                                        std::shared_ptr<const CommitCertificate> certificate = nullptr) {
  if (!certificate)
    certificate = std::make_shared<const CommitCertificate>(from_proto(message.certificate()));
  return {.first_index = message.first_index(),
          .range_proof = parse_merkle_proof(message.range_proof()),
          .certificate = std::move(certificate)};
}

v1::SubmitResponse::CompactLeaves encode_compact_leaves(const CompactLeaves& leaves) {
  v1::SubmitResponse::CompactLeaves message;
  message.set_term(leaves.term.get_number());
  message.set_ledger_time(leaves.ledger_time);
  for (const ExecutionResult& result : leaves.results) {
    message.add_outcomes(static_cast<uint32_t>(result.outcome));
    message.add_debtor_sequences(result.debtor_sequence);
    message.add_creditor_sequences(result.creditor_sequence);
    message.add_details(result.detail);
  }
  return message;
}

CompactLeaves parse_compact_leaves(const v1::SubmitResponse::CompactLeaves& message) {
  const int count = message.outcomes_size();
  if (count == 0 || message.debtor_sequences_size() != count || message.creditor_sequences_size() != count ||
      message.details_size() != count) {
    throw_error(ErrorCode::invalid_argument, "the lists of compact_leaves are empty or differ in length");
  }
  CompactLeaves leaves{Term(message.term()), message.ledger_time()};
  leaves.results.reserve(count);
  for (int offset = 0; offset < count; ++offset) {
    leaves.results.push_back({static_cast<Outcome>(message.outcomes(offset)),
                              message.debtor_sequences(offset), message.creditor_sequences(offset),
                              message.details(offset)});
  }
  return leaves;
}

}  // namespace

v1::TransactionId to_proto(EntryId id) {
  v1::TransactionId message;
  message.set_term(id.term.get_number());
  message.set_index(id.index);
  return message;
}

EntryId from_proto(const v1::TransactionId& message) { return {Term(message.term()), message.index()}; }

v1::Certificate to_proto(const CommitCertificate& certificate) {
  const Checkpoint& checkpoint = certificate.checkpoint;
  v1::Certificate message;
  message.set_term(checkpoint.id.term.get_number());
  message.set_tree_size(checkpoint.get_tree_size());
  message.set_root(checkpoint.root.data(), checkpoint.root.size());
  message.set_configuration_number(checkpoint.configuration_number);
  for (const auto& [replica, signature] : certificate.signatures) {
    v1::CoSignature* co_signature = message.add_signatures();
    co_signature->set_replica_id(replica);
    co_signature->set_signature(signature.data(), signature.size());
  }
  return message;
}

CommitCertificate from_proto(const v1::Certificate& message) {
  if (message.tree_size() == 0) throw_error(ErrorCode::invalid_argument, "certificate has tree_size 0");
  CommitCertificate certificate;
  certificate.checkpoint = {.id = {Term(message.term()), message.tree_size() - 1},
                            .root = parse_fixed_bytes<Digest>("root", message.root()),
                            .configuration_number = message.configuration_number()};
  for (const v1::CoSignature& co_signature : message.signatures()) {
    certificate.signatures.push_back({parse_replica_id(co_signature.replica_id()),
                                      parse_fixed_bytes<Signature>("signature", co_signature.signature())});
  }
  return certificate;
}

v1::ReceiptRange to_proto(const ReceiptRange& range) {
  v1::ReceiptRange message;
  message.set_first_index(range.first_index);
  message.mutable_leaves()->Reserve(static_cast<int>(range.leaves.size()));
  for (size_t offset = 0; offset < range.leaves.size(); ++offset) {
    const ByteView leaf = range.leaves.get_leaf(offset);
    message.add_leaves(leaf.data(), leaf.size());
  }
  message.set_range_proof(range.range_proof.data(), range.range_proof.size() * sizeof(Digest));
  if (range.certificate) *message.mutable_certificate() = to_proto(*range.certificate);
  return message;
}

ReceiptRange from_proto(const v1::ReceiptRange& message,
                        std::shared_ptr<const CommitCertificate> certificate) {
  if (message.leaves().empty()) throw_error(ErrorCode::invalid_argument, "receipt range has no leaves");
  ReceiptRange range = parse_range_without_leaves(message, std::move(certificate));
  size_t byte_count = 0;
  for (const std::string& leaf : message.leaves()) byte_count += leaf.size();
  range.leaves.reserve(message.leaves_size(), byte_count);
  for (const std::string& leaf : message.leaves()) range.leaves.append_encoded(to_byte_view(leaf));
  return range;
}

// SkipReason and SkippedTransfer::Reason number their values alike.
static_assert(static_cast<int>(SkipReason::out_of_order) == v1::SubmitResponse::SkippedTransfer::Reason_MAX);

v1::SubmitResponse to_proto(const SubmitUpdate& update) {
  v1::SubmitResponse message;
  for (const PendingRun& run : update.pending) {
    auto* pending = message.add_pending();
    pending->set_first_offset(run.first_offset);
    pending->set_count(run.count);
    *pending->mutable_first_id() = to_proto(run.first_id);
    pending->set_is_replay(run.is_replay);
  }
  for (const ReceiptRun& run : update.receipts) {
    auto* receipts = message.add_receipts();
    receipts->set_first_offset(run.first_offset);
    receipts->set_is_replay(run.is_replay);
    *receipts->mutable_receipts() = to_proto(run.receipts);
    if (run.compact_leaves) *receipts->mutable_compact_leaves() = encode_compact_leaves(*run.compact_leaves);
  }
  message.mutable_expired_offsets()->Add(update.expired_offsets.begin(), update.expired_offsets.end());
  if (update.error) {
    v1::SubmitError* error = message.mutable_error();
    error->set_code(find_mapping(update.error->get_code(), &CodeMapping::code).submit_code);
    error->set_message(update.error->what());
    if (update.leader_hint != no_replica) error->set_leader_id(update.leader_hint);
  }
  message.set_is_final(update.is_final);
  message.set_is_lookup_stale(update.is_lookup_stale);
  for (const auto& [offset, spelling] : update.used_references) {
    auto* used = message.add_used_references();
    used->set_offset(offset);
    used->set_spelling(spelling);
  }
  for (const auto& [offset, reason] : update.skipped_transfers) {
    auto* skipped = message.add_skipped_transfers();
    skipped->set_offset(offset);
    skipped->set_reason(static_cast<v1::SubmitResponse::SkippedTransfer::Reason>(reason));
  }
  return message;
}

SubmitUpdate from_proto(const v1::SubmitResponse& message) {
  SubmitUpdate update;
  for (const auto& run : message.pending()) {
    update.pending.push_back({run.first_offset(), run.count(), from_proto(run.first_id()), run.is_replay()});
  }
  for (const auto& run : message.receipts()) {
    if (run.has_compact_leaves()) {
      update.receipts.push_back({run.first_offset(), parse_range_without_leaves(run.receipts()),
                                 parse_compact_leaves(run.compact_leaves())});
    } else {
      update.receipts.push_back({run.first_offset(), from_proto(run.receipts())});
    }
    update.receipts.back().is_replay = run.is_replay();
  }
  update.expired_offsets.assign(message.expired_offsets().begin(), message.expired_offsets().end());
  if (message.has_error()) {
    const v1::SubmitError& error = message.error();
    update.error.emplace(find_mapping(error.code(), &CodeMapping::submit_code).code, error.message());
    if (error.has_leader_id()) update.leader_hint = parse_replica_id(error.leader_id());
  }
  update.is_final = message.is_final();
  update.is_lookup_stale = message.is_lookup_stale();
  for (const auto& used : message.used_references())
    update.used_references.push_back({used.offset(), used.spelling()});
  for (const auto& skipped : message.skipped_transfers()) {
    const int reason = skipped.reason();
    if (reason == 0 || !v1::SubmitResponse::SkippedTransfer::Reason_IsValid(reason))
      throw_error(ErrorCode::invalid_argument, "unknown reason {} of a skipped transfer", reason);
    update.skipped_transfers.push_back({skipped.offset(), static_cast<SkipReason>(reason)});
  }
  return update;
}

v1::GetBalanceRequest to_proto(const BalanceQuery& query) {
  v1::GetBalanceRequest message;
  message.set_account(query.account);
  message.set_currency(query.currency);
  message.set_min_commit_index(query.min_commit_index);
  message.set_earlier_index(query.earlier_index);
  return message;
}

BalanceQuery from_proto(const v1::GetBalanceRequest& message) {
  validate_text_field("account", message.account(), max_account_name_bytes);
  validate_currency_code(message.currency());
  return {message.account(), message.currency(), message.min_commit_index(), message.earlier_index()};
}

v1::GetBalanceResponse to_proto(const BalanceAnswer& answer) {
  v1::GetBalanceResponse message;
  message.set_balance_minor(answer.balance_minor);
  message.set_debit_cap_minor(answer.debit_cap_minor);
  message.set_sequence(answer.sequence);
  message.set_commit_index(answer.commit_index);
  if (answer.earlier) {
    message.mutable_earlier()->set_balance_minor(answer.earlier->balance_minor);
    message.mutable_earlier()->set_sequence(answer.earlier->sequence);
  }
  return message;
}

BalanceAnswer from_proto(const v1::GetBalanceResponse& message) {
  BalanceAnswer answer{message.balance_minor(), message.debit_cap_minor(), message.sequence(),
                       message.commit_index()};
  if (message.has_earlier())
    answer.earlier = EarlierBalance{message.earlier().balance_minor(), message.earlier().sequence()};
  return answer;
}

v1::GetStatusRequest to_proto(const StatusQuery& query) {
  v1::GetStatusRequest message;
  if (const auto* key = std::get_if<ReferenceKey>(&query.key)) {
    auto* reference = message.mutable_reference();
    reference->set_member(key->member);
    reference->set_reference(key->reference);
    if (key->created_at) reference->set_created_at(*key->created_at);
    if (key->created_day) reference->set_created_day(*key->created_day);
  } else {
    *message.mutable_transaction_id() = to_proto(std::get<EntryId>(query.key));
  }
  message.set_include_receipt(query.include_receipt);
  message.set_allow_stale_absence(query.allow_stale_absence);
  message.set_any_spelling(query.any_spelling);
  message.set_first_use(query.first_use);
  message.set_min_commit_index(query.min_commit_index);
  return message;
}

StatusQuery from_proto(const v1::GetStatusRequest& message) {
  StatusQuery query{.include_receipt = message.include_receipt(),
                    .min_commit_index = message.min_commit_index(),
                    .allow_stale_absence = message.allow_stale_absence(),
                    .any_spelling = message.any_spelling(),
                    .first_use = message.first_use()};
  if (message.has_reference()) {
    const auto& reference = message.reference();
    validate_party_name("member", reference.member());
    validate_text_field("reference", reference.reference(), max_reference_bytes);
    ReferenceKey key{reference.member(), reference.reference()};
    if (reference.has_created_at()) key.created_at = reference.created_at();
    if (reference.has_created_day()) key.created_day = reference.created_day();
    if (key.created_day > max_created_day) {
      throw_error(ErrorCode::invalid_argument, "created_day {} exceeds {}", *key.created_day,
                  max_created_day);
    }
    if (query.first_use && (key.created_at || key.created_day))
      throw_error(ErrorCode::invalid_argument, "first_use takes neither created_at nor created_day");
    query.key = std::move(key);
  } else if (message.has_transaction_id()) {
    query.key = from_proto(message.transaction_id());
  } else {
    throw_error(ErrorCode::invalid_argument, "status request has neither transaction_id nor reference");
  }
  return query;
}

// TransferStatus and GetStatusResponse::Status number their values alike.
static_assert(static_cast<int>(TransferStatus::expired) == v1::GetStatusResponse::Status_MAX);

v1::GetStatusResponse to_proto(const StatusAnswer& answer) {
  v1::GetStatusResponse message;
  message.set_status(static_cast<v1::GetStatusResponse::Status>(answer.status));
  if (answer.id) *message.mutable_transaction_id() = to_proto(*answer.id);
  if (answer.receipt) *message.mutable_receipt() = to_proto(*answer.receipt);
  message.set_commit_index(answer.commit_index);
  if (answer.payment_state) message.set_payment_state(static_cast<v1::PaymentState>(*answer.payment_state));
  return message;
}

PaymentState parse_payment_state(v1::PaymentState state) {
  if (!v1::PaymentState_IsValid(state) || state == v1::NOT_OPEN)
    throw_error(ErrorCode::invalid_argument, "unknown payment_state {}", static_cast<int>(state));
  return static_cast<PaymentState>(state);
}

StatusAnswer from_proto(const v1::GetStatusResponse& message) {
  if (!v1::GetStatusResponse::Status_IsValid(message.status())) {
    throw_error(ErrorCode::invalid_argument, "unknown status {}", static_cast<int>(message.status()));
  }
  StatusAnswer answer{.status = static_cast<TransferStatus>(message.status()),
                      .commit_index = message.commit_index()};
  if (message.has_transaction_id()) answer.id = from_proto(message.transaction_id());
  if (message.has_receipt()) answer.receipt = from_proto(message.receipt());
  if (message.payment_state() != v1::NOT_OPEN)
    answer.payment_state = parse_payment_state(message.payment_state());
  return answer;
}

v1::GetConsistencyProofRequest to_proto(const ConsistencyQuery& query) {
  v1::GetConsistencyProofRequest message;
  if (query.old_checkpoint) message.set_old_tree_size(query.old_checkpoint->get_tree_size());
  if (query.new_checkpoint) message.set_new_tree_size(query.new_checkpoint->get_tree_size());
  message.set_min_commit_index(query.min_commit_index);
  return message;
}

ConsistencyQuery from_proto(const v1::GetConsistencyProofRequest& message) {
  const uint64_t old_size = message.old_tree_size();
  const uint64_t new_size = message.new_tree_size();
  if (new_size == 0 && old_size == 0) return {.min_commit_index = message.min_commit_index()};
  if (old_size == 0 || old_size > new_size) {
    throw_error(ErrorCode::invalid_argument, "old_tree_size {} is not between 1 and new_tree_size {}",
                old_size, new_size);
  }
  return {Checkpoint{{0, old_size - 1}}, Checkpoint{{0, new_size - 1}}, message.min_commit_index()};
}

v1::GetConsistencyProofResponse to_proto(const ConsistencyAnswer& answer) {
  v1::GetConsistencyProofResponse message;
  message.set_proof(answer.proof.data(), answer.proof.size() * sizeof(Digest));
  *message.mutable_certificate() = to_proto(answer.certificate);
  return message;
}

ConsistencyAnswer from_proto(const v1::GetConsistencyProofResponse& message) {
  const CommitCertificate certificate = from_proto(message.certificate());
  return {parse_merkle_proof(message.proof()), certificate, certificate.checkpoint.id.index};
}

v1::ReadRequest::Query to_read_proto(const ReadQuery& query) {
  v1::ReadRequest::Query message;
  if (const auto* balance_query = std::get_if<BalanceQuery>(&query)) {
    *message.mutable_balance() = to_proto(*balance_query);
  } else {
    *message.mutable_status() = to_proto(std::get<StatusQuery>(query));
  }
  return message;
}

ReadQuery from_proto(const v1::ReadRequest::Query& message) {
  return message.has_balance() ? ReadQuery(from_proto(message.balance())) : from_proto(message.status());
}

v1::ReadResponse::Answer to_proto(uint64_t query_id, const ReadAnswer& answer) {
  v1::ReadResponse::Answer message;
  message.set_query_id(query_id);
  if (const auto* balance_answer = std::get_if<BalanceAnswer>(&answer)) {
    *message.mutable_balance() = to_proto(*balance_answer);
  } else if (const auto* status_answer = std::get_if<StatusAnswer>(&answer)) {
    *message.mutable_status() = to_proto(*status_answer);
  } else {
    const http2::Status status = http2::to_status(std::get<Error>(answer));
    message.mutable_failure()->set_code(static_cast<uint32_t>(status.code));
    message.mutable_failure()->set_message(status.message);
  }
  return message;
}

ReadAnswer from_proto(const v1::ReadResponse::Answer& message) {
  if (message.has_balance()) return from_proto(message.balance());
  if (message.has_status()) return from_proto(message.status());
  const auto code = static_cast<http2::StatusCode>(std::min<uint32_t>(message.failure().code(), UINT8_MAX));
  return http2::to_error({code, message.failure().message()});
}

v1::GetReplicaStatusResponse to_proto(const ReplicaStatus& status) {
  v1::GetReplicaStatusResponse message;
  message.set_replica_id(status.id);
  message.set_role(status.role);
  message.set_term(status.term.get_number());
  if (status.leader != no_replica) message.set_leader_id(status.leader);
  message.set_last_index(status.last_index);
  message.set_last_checkpoint_index(status.last_checkpoint_index);
  message.set_durable_index(status.durable_index);
  message.set_commit_index(status.commit_index);
  message.set_configuration_number(status.configuration_number);
  message.set_format_version(status.format_version);
  message.set_is_upgraded(status.is_upgraded);
  message.set_trace_event_count(status.trace_event_count);
  message.set_is_healthy(status.is_healthy);
  message.set_health_detail(status.health_detail);
  message.set_queue_delay_us(std::clamp<int64_t>(status.queue_delay.count(), 0, UINT32_MAX));
  return message;
}

ReplicaStatus from_proto(const v1::GetReplicaStatusResponse& message) {
  return {.id = parse_replica_id(message.replica_id()),
          .role = message.role(),
          .term = Term(message.term()),
          .leader = message.has_leader_id() ? parse_replica_id(message.leader_id()) : no_replica,
          .last_index = message.last_index(),
          .last_checkpoint_index = message.last_checkpoint_index(),
          .durable_index = message.durable_index(),
          .commit_index = message.commit_index(),
          .configuration_number = message.configuration_number(),
          .format_version = std::max(message.format_version(), initial_format_version),
          .is_upgraded = message.is_upgraded(),
          .trace_event_count = message.trace_event_count(),
          .is_healthy = message.is_healthy(),
          .health_detail = message.health_detail(),
          .queue_delay = Duration(message.queue_delay_us())};
}

v1::GetHistoryResponse to_proto(const LinkPage& page) {
  v1::GetHistoryResponse message;
  for (const Bytes& link : page.links) message.add_links(std::string(to_string_view(link)));
  message.set_latest_number(page.latest_number);
  return message;
}

LinkPage from_proto(const v1::GetHistoryResponse& message) {
  LinkPage page{{}, message.latest_number()};
  for (const std::string& link : message.links()) page.links.push_back(to_bytes(to_byte_view(link)));
  return page;
}

}  // namespace lemark
