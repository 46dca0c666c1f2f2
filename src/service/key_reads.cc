#include "service/key_reads.h"

namespace lemark {

void KeyReads::list_keys(KeysQuery query, Callback<KeysAnswer> callback) {
  const LogIndex min_commit_index = query.min_commit_index;
  callback = answer_gate_.guard_callback(query, std::move(callback));
  read_barrier_.wait_for_barrier(
      min_commit_index,
      [this, query = std::move(query), callback = std::move(callback)](const std::optional<Error>& error) {
        if (error) return callback(*error);
        callback(capture_error([&] { return ledger_.list_committed_keys(query); }));
      });
}

void KeyReads::read_signed_transfer(const SignedTransferQuery& query,
                                    Callback<SignedTransferAnswer> callback) {
  auto add_certificates = [this, query, callback = std::move(callback)](Result<SignedTransferAnswer> result) {
    const DelegatedKeys& keys = *ledger_.get_committed_keys();
    auto* answer = std::get_if<SignedTransferAnswer>(&result);
    if (answer == nullptr || keys.is_empty()) return callback(std::move(result));
    const std::string_view member =
        std::get<TransferBody>(parse_leaf(answer->receipt.leaves.get_leaf(0)).body).fields.member;
    Authorization& authorization = answer->authorization;
    keys.append_certificates(member, authorization.public_key, authorization.certificates);
    if (const auto& proof = authorization.approved_condition)
      keys.append_certificates(member, proof->condition.approval->list.public_key,
                               authorization.certificates);
    query.includes_key_additions ? read_key_additions(query, std::move(*answer), callback)
                                 : callback(std::move(result));
  };
  member_reads_.read_signed_transfer(query, answer_gate_.guard_callback(query, std::move(add_certificates)));
}

void KeyReads::read_key_additions(const SignedTransferQuery& query, SignedTransferAnswer answer,
                                  const Callback<SignedTransferAnswer>& callback) {
  const std::vector<KeyCertificate>& certificates = answer.authorization.certificates;
  if (answer.key_additions.size() == certificates.size()) return callback(std::move(answer));
  const KeyGrant grant = certificates[answer.key_additions.size()].grant;
  const DelegatedKey* key = ledger_.get_committed_keys()->find_key(grant.public_key);
  if (key == nullptr) return callback(Error(ErrorCode::unavailable, "the replica has replaced its state"));
  const SignedTransferQuery key_query{key->listed.index, query.min_commit_index, query.caller_name};
  Callback<SignedTransferAnswer> add_entry = [=, this, answer = std::move(answer)](
                                                 Result<SignedTransferAnswer> result) mutable {
    if (const auto* error = std::get_if<Error>(&result))
      return callback(Error(error->get_code(), fmt::format("cannot read the entry that has added key {}: {}",
                                                           grant.name, error->what())));
    answer.key_additions.push_back(std::get<SignedTransferAnswer>(std::move(result)));
    read_key_additions(query, std::move(answer), callback);
  };
  member_reads_.read_signed_transfer(key_query, answer_gate_.guard_callback(key_query, std::move(add_entry)));
}

}  // namespace lemark
