#include "testing/test_genesis.h"

#include "common/error.h"

namespace lemark {
namespace {

PartyRecord make_test_party(const std::string& name) { return {name, make_test_key(name).get_public_key()}; }

}  // namespace

SigningKey make_test_key(std::string_view party_name) {
  return SigningKey(compute_sha256({to_byte_view("lemark test key "), to_byte_view(party_name)}));
}

SigningKey make_replica_key(ReplicaId id) { return make_test_key(format_replica_name(id)); }

std::string format_member_name(size_t member_index) { return fmt::format("bank{:02}", member_index + 1); }

ReplicaRecord make_test_replica(ReplicaId id) {
  return {.id = id,
          .site = fmt::format("site{}", id % 3),
          .key_name = format_key_name(test_origin, id),
          .public_key = make_replica_key(id).get_public_key(),
          .peer_address = fmt::format("127.0.0.1:{}", 7100 + id),
          .client_address = fmt::format("127.0.0.1:{}", 7200 + id)};
}

Configuration make_test_genesis(size_t replica_count, size_t member_count) {
  Configuration genesis;
  genesis.origin = test_origin;
  genesis.currencies = {{"EUR", 2}, {"USD", 2}, {"GBP", 2}, {"JPY", 0}};
  for (size_t id = 0; id < replica_count; ++id)
    genesis.replicas.push_back(make_test_replica(static_cast<ReplicaId>(id)));
  for (size_t member_index = 0; member_index < member_count; ++member_index) {
    MemberRecord& member = genesis.members.emplace_back();
    member.name = format_member_name(member_index);
    member.bic = fmt::format("B{:03}DEFFXXX", member_index + 1);
    member.public_key = make_test_key(member.name).get_public_key();
    for (const CurrencyRecord& currency : genesis.currencies) {
      member.debit_caps.push_back({currency.code, test_debit_cap_minor});
    }
  }
  genesis.governor_threshold = 2;
  genesis.governors = {make_test_party("governor1"), make_test_party("governor2"),
                       make_test_party("governor3")};
  genesis.auditors = {make_test_party("auditor")};
  genesis.operators = {make_test_party("operator")};
  genesis.validators = {make_test_party("validator")};
  return genesis;
}

CommitCertificate make_test_certificate(const Checkpoint& checkpoint, ReplicaSet signers) {
  const std::string text = format_checkpoint_text(test_origin, checkpoint);
  CommitCertificate certificate{checkpoint, {}};
  for (ReplicaId id = 0; id < max_replica_count; ++id) {
    if (contains_replica(signers, id)) {
      certificate.signatures.push_back({id, make_replica_key(id).sign_message(to_byte_view(text))});
    }
  }
  return certificate;
}

}  // namespace lemark
