#pragma once

#include "receipt/fork_proof.h"

namespace lemark {

// What a client and a replica tell each other, in order to detect a fork. Neither field is verified yet.
struct ForkReport {
  std::optional<CommitCertificate> certificate;  // Only a client sets it.
  std::optional<ForkProof> proof;
};

}  // namespace lemark
