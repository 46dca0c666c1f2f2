#pragma once

#include <string>
#include <vector>

#include "receipt/configuration.h"

namespace lemark {

// The root of the tree whose last leaf is the checkpoint entry `id`.
struct Checkpoint {
  EntryId id;
  Digest root{};
  uint64_t configuration_number = 0;

  uint64_t get_tree_size() const { return id.index + 1; }
  bool operator==(const Checkpoint&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.id, self.root, self.configuration_number); }
};

struct ReplicaSignature {
  ReplicaId replica = 0;
  Signature signature{};

  static auto tie_fields(auto& self) { return std::tie(self.replica, self.signature); }
};

// The replicas that `signatures`, which are verified, name.
inline ReplicaSet collect_replicas(const std::vector<ReplicaSignature>& signatures) {
  ReplicaSet replicas = 0;
  for (const ReplicaSignature& signature : signatures) replicas |= to_replica_set(signature.replica);
  return replicas;
}

// Co-signatures over one checkpoint. With a majority, it proves that the checkpoint is committed.
struct CommitCertificate {
  Checkpoint checkpoint;
  std::vector<ReplicaSignature> signatures;

  static auto tie_fields(auto& self) { return std::tie(self.checkpoint, self.signatures); }
};

// The C2SP checkpoint text that a co-signature covers, with its final newline.
std::string format_checkpoint_text(std::string_view origin, const Checkpoint& checkpoint);

// Returns the signers. Throws Error(bad_signature) on a repeated or unknown replica, or on a
// signature that does not verify over `message`.
ReplicaSet verify_replica_signatures(const Configuration& configuration, ByteView message,
                                     const std::vector<ReplicaSignature>& signatures);

// Throws Error(bad_signature) unless `certificate` names `configuration` and has valid co-signatures
// from a majority of its voters. Returns the signers.
ReplicaSet verify_commit_certificate(const Configuration& configuration,
                                     const CommitCertificate& certificate);

// The C2SP signed note: the checkpoint text, an empty line, and one line per co-signer.
std::string format_signed_note(const Configuration& configuration, const CommitCertificate& certificate);

// Parses the checkpoint of a signed note for `origin`, without its signatures.
Checkpoint parse_note_checkpoint(std::string_view origin, std::string_view note);
// Returns the first signature of each replica of `configuration`, unverified, and throws unless its later
// ones verify. Lines of other keys, such as witnesses, are ignored.
std::vector<ReplicaSignature> parse_note_signatures(const Configuration& configuration,
                                                    std::string_view note);

}  // namespace lemark
