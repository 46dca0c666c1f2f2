#include "rpc/key_conversions.h"

#include "common/codec.h"

namespace lemark {

v1::ListKeysRequest to_proto(const KeysQuery& query) {
  v1::ListKeysRequest message;
  message.set_member(query.member);
  message.set_after_index(query.after_index);
  message.set_min_commit_index(query.min_commit_index);
  return message;
}

KeysQuery from_proto(const v1::ListKeysRequest& message) {
  validate_party_name("member", message.member());
  return {message.member(), message.after_index(), message.min_commit_index()};
}

v1::ListKeysResponse to_proto(const KeysAnswer& answer) {
  v1::ListKeysResponse message;
  for (const ListedKey& key : answer.keys) {
    auto* element = message.add_keys();
    element->set_certificate(std::string(to_string_view(encode_fields(key.certificate))));
    element->set_state(static_cast<v1::KeyState>(key.state));
    element->set_index(key.index);
    element->set_revocation_index(key.revocation_index);
  }
  message.set_has_more(answer.has_more);
  message.set_recovery_id(answer.recovery_id);
  message.set_commit_index(answer.commit_index);
  return message;
}

KeysAnswer from_proto(const v1::ListKeysResponse& message) {
  KeysAnswer answer{{}, message.has_more(), message.recovery_id(), message.commit_index()};
  for (const auto& element : message.keys()) {
    if (element.state() == v1::KEY_STATE_UNSPECIFIED || !v1::KeyState_IsValid(element.state()))
      throw_error(ErrorCode::invalid_argument, "unknown key state {}", static_cast<int>(element.state()));
    answer.keys.push_back({decode_value<KeyCertificate>(to_byte_view(element.certificate())),
                           static_cast<KeyState>(element.state()), element.index(),
                           element.revocation_index()});
    validate_key_grant(answer.keys.back().certificate.grant);
  }
  if (answer.has_more && answer.keys.empty())
    throw_error(ErrorCode::invalid_argument, "has_more is set on an empty page");
  return answer;
}

}  // namespace lemark
