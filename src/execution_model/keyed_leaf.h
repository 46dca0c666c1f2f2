#pragma once

#include "execution_model/reference_model.h"
#include "receipt/leaf.h"
#include "receipt/signed_item.h"
#include "receipt/time_report.h"

namespace lemark {

// A leaf with the keys of its names, which any thread can compute. They are zero unless it is a transfer.
struct KeyedLeaf : Leaf {
  // `signed_item` may be empty for a batch of version 1 or 2. Otherwise it must outlive the leaf.
  KeyedLeaf(const Leaf& leaf, FormatVersion frame_version, SignedItem signed_item);

  const TransferCondition& get_condition() const;
  FormatVersion get_batch_version() const {
    return batch != nullptr ? batch->get_version() : initial_format_version;
  }

  FormatVersion frame_version;
  const SignedBatch* batch;
  const BatchItem* item;
  std::vector<const SignedBatch*> advancing_batches;  // As in SignedItem.
  NameKey reference_key{};                            // From frame version 4 on, of the normalised reference.
  NameKey spelling_key{};                             // Of the reference as it is spelled.
  NameKey debtor_key{};
  NameKey creditor_key{};
  bool has_uuid = false;
  bool is_marker = false;
  bool is_hold = false;
  bool is_resume_checkpoint = false;  // Only its frame shows that, so the caller sets it.
  TimeReport time_report;             // The caller sets it to the read_time_report of its frame's last leaf.
  std::optional<NameKey> message_key;
  std::array<NameKey, max_fingerprint_count> fingerprint_keys{};  // As in IdentityUse.
};

// Returns an empty report unless `leaf` is a checkpoint with one.
TimeReport read_time_report(const Leaf& leaf);

// Whether the transfer `leaf` states that it is the duplicate of an earlier entry.
bool is_stated_duplicate(const Leaf& leaf);

}  // namespace lemark
