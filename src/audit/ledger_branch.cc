#include "audit/ledger_branch.h"

#include <algorithm>

#include "audit/source_directories.h"

namespace lemark {

LedgerBranch LedgerBranch::select_for_directory(const std::filesystem::path& directory) const {
  LedgerBranch branch = select_fork_side(directory);
  if (!has_other_branches()) return branch;
  const std::vector<const Epoch*>& stored_epochs = survey_->get_stored_epochs(directory);
  if (is_data_directory(directory) && !stored_epochs.empty()) {
    branch.epoch_ = stored_epochs.front();
    return branch;
  }
  size_t recovery_count = 0;
  for (const Epoch* stored : stored_epochs)
    recovery_count =
        std::max(recovery_count, count_common_recoveries(stored->recoveries, epoch_->recoveries));
  for (const Epoch* epoch : survey_->get_tree().list_eligible_epochs()) {
    if (epoch->recoveries.size() == recovery_count && epoch->is_ancestor_of(*epoch_)) branch.epoch_ = epoch;
  }
  return branch;
}

LedgerBranch LedgerBranch::select_for_history(const ConfigurationHistory& history) const {
  LedgerBranch branch = *this;
  const Epoch* epoch = survey_ ? survey_->get_tree().find_epoch(history) : nullptr;
  if (epoch != nullptr) branch.epoch_ = epoch;
  return branch;
}

LedgerBranch LedgerBranch::select_fork_side(const std::filesystem::path& directory) const {
  LedgerBranch branch = *this;
  if (!survey_) return branch;
  branch.divergent_segments_ = is_data_directory(directory)
                                   ? &survey_->get_divergent_segments(directory)
                                   : &survey_->get_divergent_segments(get_last_epoch());
  return branch;
}

const DivergentSegments& LedgerBranch::get_divergent_segments() const {
  static const DivergentSegments no_segments;
  return divergent_segments_ != nullptr ? *divergent_segments_ : no_segments;
}

LogIndex LedgerBranch::get_last_index_on_side(const std::filesystem::path& frames_path) const {
  const auto segment = get_divergent_segments().find(frames_path);
  return segment == get_divergent_segments().end() ? UINT64_MAX : segment->second.last_shared_index;
}

const Epoch* LedgerBranch::find_signing_epoch(const CommitCertificate& certificate) const {
  return has_other_branches() ? survey_->get_tree().find_signing_epoch(certificate) : nullptr;
}

LogIndex LedgerBranch::get_last_shared_index(const CommitCertificate& certificate) const {
  const Epoch* signer = find_signing_epoch(certificate);
  return signer != nullptr ? epoch_->get_last_shared_index(*signer) : UINT64_MAX;
}

LogIndex LedgerBranch::get_last_shared_index(const std::filesystem::path& directory) const {
  if (!has_other_branches() || survey_->get_stored_epochs(directory).empty()) return UINT64_MAX;
  return epoch_->get_last_shared_index(*survey_->get_stored_epochs(directory).front());
}

bool LedgerBranch::leaves_branch(const Frame& frame) const {
  if (!has_other_branches()) return false;
  const FrameHeader& header = frame.header;
  // `lemark recovery prepare` appends a checkpoint without a signature.
  const bool is_resume_frame = frame.proposal && frame.proposal->signature == Signature{};
  for (const Recovery& recovery : epoch_->recoveries) {
    if (header.first_index > recovery.resume_id.index + 1) continue;
    if (header.first_index > recovery.resume_id.index) {
      const auto executed = find_recovery_proposal(frame);
      return !executed || make_recovery(executed->proposal) != recovery;
    }
    return is_resume_frame ? frame.proposal->checkpoint.root != recovery.resume_root
                           : is_discarded(header.get_last_id(), recovery.resume_id);
  }
  return is_resume_frame;
}

bool LedgerBranch::is_discarded_after(EntryId id, EntryId last_id) const {
  if (!has_other_branches()) return false;
  for (const Recovery& recovery : get_last_epoch().recoveries) {
    if (last_id.index <= recovery.resume_id.index || std::ranges::count(epoch_->recoveries, recovery) == 0)
      return recovery.has_discarded_entry(id);
  }
  return false;
}

}  // namespace lemark
