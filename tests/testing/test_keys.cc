#include "testing/test_keys.h"

#include "receipt/key_certificate.h"
#include "testing/test_genesis.h"

namespace lemark {

KeyGrant make_test_grant(const std::string& key_name, std::initializer_list<KeyRole> roles,
                         std::vector<CurrencyLimits> limits) {
  KeyGrant grant{
      .public_key = make_test_key(key_name).get_public_key(), .name = key_name, .limits = std::move(limits)};
  for (const KeyRole role : roles) grant.roles |= static_cast<KeyRoles>(role);
  return grant;
}

TestTransfer make_key_command(Operation operation, std::string_view member, std::string reference,
                              const Bytes& payload) {
  return {.operation = operation,
          .reference = std::move(reference),
          .debtor_account = std::string(member),
          .creditor_account = "",
          .amount_minor = 0,
          .payload = std::string(to_string_view(payload))};
}

TestTransfer make_add_key_command(std::string_view member, std::string reference,
                                  std::string_view issuer_name, const KeyGrant& grant, uint64_t recovery_id) {
  const KeyAddition addition{issue_key_certificate(test_origin, member, grant, make_test_key(issuer_name)),
                             recovery_id};
  return make_key_command(Operation::add_key, member, std::move(reference), encode_fields(addition));
}

TestTransfer approve_request(std::string_view approver_name, TestTransfer request, Timestamp expires_at) {
  const SigningKey key = make_test_key(approver_name);
  const Digest digest = compute_approved_digest(
      make_transfer_fields(get_account_owner(request.debtor_account), request.to_transfer()));
  SignedList list{key.get_public_key(), {}, expires_at, 1, compute_approval_leaf({}, digest)};
  list.signature = key.sign_message(list.encode_statement(test_origin));
  request.condition.is_checked = true;
  request.condition.approval = SharedApproval({list});
  return request;
}

SharedBatch sign_delegated_batch(std::string_view key_name, const std::vector<TestTransfer>& requests) {
  BatchBuilder builder(get_account_owner(requests.front().debtor_account), 0);
  for (const TestTransfer& request : requests) builder.add_transfer(request.to_transfer(), request.condition);
  return std::move(builder).sign_batch(test_origin, make_test_key(key_name), format_version_4, std::nullopt,
                                       SaltSeed{});
}

}  // namespace lemark
