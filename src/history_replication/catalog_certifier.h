#pragma once

#include <map>

#include "history_replication/catalog_adopter.h"
#include "protocol/durable_signer.h"

namespace lemark {

// Extends the certified catalog. After a random delay, a voter proposes the records that it has archived
// since. Each other voter verifies them against its own history, and signs the result. Concurrent proposals
// may both be certified, since both are correct, so this needs no leader and no durable state.
class CatalogCertifier : public Component {
 public:
  CatalogCertifier(Runtime& runtime, const ConfigurationChain& configurations, Messenger& messenger,
                   DurableSigner& signer, const SharedCatalog& shared_catalog, CatalogAdopter& adopter)
      : Component(runtime),
        configurations_(configurations),
        messenger_(messenger),
        signer_(signer),
        shared_catalog_(shared_catalog),
        adopter_(adopter) {}

  void handle_message(const Cause& cause, const CatalogProposal& message);
  void handle_message(const Cause& cause, const CatalogSignature& message);
  void handle_tick() override;

 private:
  struct OwnProposal {
    CatalogProposal message;
    CatalogVersion version;
    CertifiedCatalog catalog;  // With the signatures so far.
    bool is_full = false;
    int send_count = 0;
  };
  struct Proposer {
    Duration next_verification_time{};
    Digest signed_proposal_digest{};
    CatalogSignature signature;
  };

  bool can_sign() const;

  void schedule_proposal();
  void start_proposal();
  void add_signature(const ReplicaSignature& signature);

  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  DurableSigner& signer_;
  const SharedCatalog& shared_catalog_;
  CatalogAdopter& adopter_;

  std::optional<OwnProposal> proposal_;
  std::map<ReplicaId, Proposer> proposers_;
  bool is_building_ = false;
  // A pattern that only this replica knows must not block all its proposals.
  bool omits_spelling_patterns_ = false;
  std::optional<Duration> next_proposal_time_;
  Duration next_send_time_{};
};

}  // namespace lemark
