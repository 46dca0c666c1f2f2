#include "receipt/weak_keys.h"

#include <set>

#include "common/text.h"
#include "crypto/weak_key.h"

namespace lemark {
namespace {

std::set<std::pair<std::string, PublicKey>> list_named_keys(const Configuration& configuration) {
  std::set<std::pair<std::string, PublicKey>> keys;
  for (const ReplicaRecord& replica : configuration.replicas) {
    keys.emplace(format_replica_name(replica.id), replica.public_key);
  }
  for (const MemberRecord& member : configuration.members) keys.emplace(member.name, member.public_key);
  for (const auto* parties : {&configuration.governors, &configuration.auditors, &configuration.operators,
                              &configuration.validators}) {
    for (const PartyRecord& party : *parties) keys.emplace(party.name, party.public_key);
  }
  return keys;
}

}  // namespace

void reject_weak_keys(const Configuration& configuration, const Configuration& base) {
  const auto base_keys = list_named_keys(base);
  for (const auto& [name, public_key] : list_named_keys(configuration)) {
    if (!base_keys.contains({name, public_key}) && is_key_weak(public_key)) {
      throw_error(ErrorCode::invalid_argument,
                  "the public key {} of {} is weak: it is not an Ed25519 point of prime order; create a key "
                  "with `lemark keygen`",
                  to_base64(public_key), name);
    }
  }
}

}  // namespace lemark
