#pragma once

#include "audit/source_survey.h"

namespace lemark {

// The path from genesis to the end of one epoch. An archive keeps the segments of every branch, so its reader
// needs this to choose between them. The default is the branch of a ledger without recoveries.
class LedgerBranch {
 public:
  LedgerBranch() = default;
  // The branch of `current`, which is an epoch of `survey`.
  LedgerBranch(std::shared_ptr<const SourceSurvey> survey, const Epoch& current)
      : survey_(std::move(survey)), current_(&current), epoch_(&current) {}

  // The branch to read in `directory`: a data directory's own, or as much of this one as an archive has.
  LedgerBranch select_for_directory(const std::filesystem::path& directory) const;
  // The branch of the last epoch of `history`, if the survey has it.
  LedgerBranch select_for_history(const ConfigurationHistory& history) const;
  // This branch, on the side of any fork that the ledger of `directory` has taken.
  LedgerBranch select_fork_side(const std::filesystem::path& directory) const;

  const Epoch* get_epoch() const { return epoch_; }
  bool has_other_branches() const { return survey_ && survey_->get_tree().get_epoch_count() > 1; }
  const Epoch* find_signing_epoch(const CommitCertificate& certificate) const;
  // Upper bounds of this branch's entries in a file with `certificate`, and in the log of `directory`.
  LogIndex get_last_shared_index(const CommitCertificate& certificate) const;
  LogIndex get_last_shared_index(const std::filesystem::path& directory) const;
  // Whether `frame`, which follows an entry of this branch, leaves it at a recovery's resume checkpoint.
  bool leaves_branch(const Frame& frame) const;
  // Whether this branch has the committed entry `id` of `signer`, and the current epoch has not discarded it.
  bool requires_entry(const Epoch& signer, EntryId id) const {
    return get_last_epoch().keeps_entry(signer, id);
  }
  // Whether a recovery on the way to the current epoch has discarded the entry `id`, given that it follows
  // `last_id` without a recovery between them.
  bool is_discarded_after(EntryId id, EntryId last_id) const;
  // The archived segments that leave the selected side. Empty unless one of the select methods has set it.
  const DivergentSegments& get_divergent_segments() const;
  // The last entry of `frames_path` that is on that side, or UINT64_MAX unless the object is known to leave
  // it.
  LogIndex get_last_index_on_side(const std::filesystem::path& frames_path) const;
  // Whether `signer` is an epoch that a recovery on the way to the current one has ended.
  bool has_recovered_from(const Epoch& signer) const {
    return &signer != &get_last_epoch() && signer.is_ancestor_of(get_last_epoch());
  }

 private:
  const Epoch& get_last_epoch() const { return epoch_->is_ancestor_of(*current_) ? *current_ : *epoch_; }

  std::shared_ptr<const SourceSurvey> survey_;
  const Epoch* current_ = nullptr;
  const Epoch* epoch_ = nullptr;
  const DivergentSegments* divergent_segments_ = nullptr;  // survey_ owns them.
};

}  // namespace lemark
