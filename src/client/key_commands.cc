#include "client/key_commands.h"

#include <future>

#include "client/payment_commands.h"
#include "receipt/key_certificate.h"

namespace lemark {
namespace {

TransferRequest create_key_command(const Client& client, Operation operation, const Bytes& payload) {
  return create_command(operation, client.get_name(),
                        client.get_context().get_configuration()->currencies.front().code, payload);
}

}  // namespace

TransferRequest create_add_key_request(Client& client, KeyGrant grant) {
  const uint64_t recovery_id = client.list_keys({.after_index = UINT64_MAX}).recovery_id;
  const KeyAddition addition{issue_key_certificate(client.get_context().get_configuration()->origin,
                                                   client.get_name(), std::move(grant), client.get_key()),
                             recovery_id};
  return create_key_command(client, Operation::add_key, encode_fields(addition));
}

std::vector<ListedKey> list_all_keys(Client& client, const std::string& member) {
  std::vector<ListedKey> keys;
  for (KeysAnswer page{.has_more = true}; page.has_more;) {
    page = client.list_keys({member, keys.empty() ? 0 : keys.back().index});
    keys.insert(keys.end(), page.keys.begin(), page.keys.end());
  }
  return keys;
}

void find_own_key_async(Client& client, Callback<std::optional<ListedKey>> callback, LogIndex after_index) {
  const auto configuration = client.get_context().get_configuration();
  const MemberRecord* member = configuration->find_member(client.get_name());
  if (member != nullptr && member->public_key == client.get_key().get_public_key())
    return callback(std::optional<ListedKey>());
  client.list_keys_async({.after_index = after_index}, [&client, callback = std::move(callback)](
                                                           const Result<KeysAnswer>& result) {
    if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
    const auto& page = std::get<KeysAnswer>(result);
    for (const ListedKey& key : page.keys) {
      if (key.certificate.grant.public_key == client.get_key().get_public_key())
        return callback(std::optional(key));
    }
    if (page.has_more) return find_own_key_async(client, callback, page.keys.back().index);
    callback(Error(ErrorCode::permission_denied,
                   fmt::format("the signing key is not a key of {}", client.get_name())));
  });
}

std::optional<ListedKey> find_own_key(Client& client) {
  const auto promise = std::make_shared<std::promise<Result<std::optional<ListedKey>>>>();
  auto future = promise->get_future();
  find_own_key_async(client, [promise](const auto& result) { promise->set_value(result); });
  const Result<std::optional<ListedKey>> result = future.get();
  if (const auto* error = std::get_if<Error>(&result)) throw *error;
  return std::get<std::optional<ListedKey>>(result);
}

TransferRequest create_revoke_key_request(const Client& client, const KeyRevocation& revocation) {
  return create_key_command(client, Operation::revoke_key, encode_fields(revocation));
}

TransferRequest create_resume_keys_request(const Client& client, uint64_t recovery_id) {
  return create_key_command(client, Operation::resume_keys, encode_fields(recovery_id));
}

}  // namespace lemark
