#pragma once

// Signed proposals and receipts without a running ledger.

#include "receipt/receipt.h"

namespace lemark {

// Signs `proposal` with the test keys of `signer_names`.
SignedProposal sign_test_proposal(Proposal proposal,
                                  const std::vector<std::string>& signer_names = {"governor1", "governor2"});

// The receipt of a leaf at `index` and term 1, in a tree of `tree_size` arbitrary leaves.
std::string make_test_receipt(const Configuration& configuration, ReplicaSet signers, EntryKind kind,
                              const std::variant<ByteView, TransferBody>& body, LogIndex index = 5,
                              uint64_t tree_size = 11);

// The link for `signed_proposal`, co-signed by all voters of `base`.
std::string make_test_link(const Configuration& base, const SignedProposal& signed_proposal);

}  // namespace lemark
