#include "recovery/certificate_check.h"

#include "audit/segment_objects.h"
#include "audit/source_directories.h"
#include "common/error.h"

namespace lemark {
namespace {

constexpr std::string_view fork_remedy =
    "add a data directory of the selected side, or pass archives without the other side's segments";

// Appends the intact frames of `directory` that hold an entry with `id`.
void find_frames(const std::filesystem::path& directory, EntryId id, std::vector<SharedFrame>& frames) {
  const auto add_frame = [&](const SharedFrame& frame) {
    const FrameHeader& header = frame->header;
    const bool is_resume_frame = frame->proposal && frame->proposal->signature == Signature{};
    if (header.term == id.term && header.first_index <= id.index && id.index <= header.get_last_id().index &&
        !is_resume_frame)
      frames.push_back(frame);
  };
  for (const SegmentFile& file : SegmentFiles(directory, ObjectKind::frames).find_files(id.index)) {
    if (const FramesObject object = read_frames_object(file); object.error.empty())
      std::ranges::for_each(object.frames, add_frame);
  }
  const std::vector<StoredLogFile> files = list_stored_log_files(directory);
  const auto successor = std::ranges::upper_bound(files, id.index, {}, &StoredLogFile::first_index);
  if (successor == files.begin()) return;
  scan_stored_log_file(*std::prev(successor), [&](const LogRecord& record) {
    if (const auto* frame = std::get_if<SharedFrame>(&record)) add_frame(*frame);
    return true;
  });
}

// A replay from a snapshot has only the terms of the earlier entries. So a log that ends there is compared
// with the frames of the other sources.
void compare_early_log(const AuditContext& context, const AuditedLedger& selected, const CertifiedTip& tip,
                       const WarningHandler& report_warning) {
  std::vector<SharedFrame> frames;
  for (const std::filesystem::path& source : context.archives) {
    if (source != tip.directory) describe_failure([&] { find_frames(source, tip.checkpoint.id, frames); });
  }
  const auto is_confirming = [&](const SharedFrame& frame) {
    return frame->proposal && frame->proposal->checkpoint == tip.checkpoint;
  };
  if (frames.empty()) {
    report_warning(fmt::format("{} ends at checkpoint {}, with which no other source can be compared",
                               tip.directory.string(), format_transaction_id(tip.checkpoint.id)));
  }
  // The branches of a recovery by release 1.0.0 have equal IDs, so only a frame of the same epoch
  // contradicts.
  const auto is_contradicting = [&](const SharedFrame& frame) {
    if (is_confirming(frame)) return false;
    if (!frame->certificate) return !selected.branch.has_other_branches();
    const Epoch* signer = selected.branch.find_signing_epoch(*frame->certificate);
    return signer == nullptr || signer == tip.epoch;
  };
  if (!frames.empty() &&
      (std::ranges::none_of(frames, is_confirming) || std::ranges::any_of(frames, is_contradicting)))
    throw_fork_error(selected, tip.checkpoint, tip.directory);
}

std::string describe_file(const CertifiedTip& tip) {
  constexpr std::array names{"the log",      "a segment",    "a manifest",
                             "the snapshot", "the snapshot", "the certified catalog"};
  return fmt::format("{} of {}", names.at(static_cast<size_t>(tip.kind)), tip.directory.string());
}

bool is_on_other_side(const AuditedLedger& selected, const CertifiedTip& tip) {
  return std::ranges::any_of(selected.branch.get_divergent_segments(),
                             [&](const auto& entry) { return entry.second.checkpoint == tip.checkpoint; });
}

// `tip` is on the branch of `selected`, so that should have it.
void check_own_tip(const AuditContext& context, const AuditedLedger& selected, const CertifiedTip& tip,
                   const WarningHandler& report_warning, Losses& losses) {
  using Kind = CertifiedTip::Kind;
  const EntryId id = tip.checkpoint.id;
  if (selected.contains_checkpoint(tip.checkpoint)) {
    if (tip.kind == Kind::log && id.index < selected.start_index)
      compare_early_log(context, selected, tip, report_warning);
    return;
  }
  if (is_on_other_side(selected, tip)) throw_fork_error(selected, tip.checkpoint, tip.directory);
  // A later term can have replaced the uncommitted tail. Any other difference is a fork.
  const Term last_term = selected.get_last_checkpoint().id.term;
  if (tip.is_verified() &&
      (id.index <= selected.commit_index || id < EntryId{last_term, selected.last_index}))
    throw_fork_error(selected, tip.checkpoint, tip.directory);
  const bool is_tail_replaced = id.index <= selected.last_index;
  if (tip.last_index <= selected.last_index && !is_tail_replaced) return;
  const LogIndex first_index = (is_tail_replaced ? selected.commit_index : selected.last_index) + 1;
  const LogIndex last_index = is_tail_replaced ? id.index : tip.last_index;
  // A replica stores these two before the entries, or without them, so their absence is no damage.
  if (!is_tail_replaced &&
      (tip.kind == Kind::manifest_without_frames || tip.kind == Kind::snapshot_certificate)) {
    return losses.by_disaster.push_back(fmt::format(
        "entries {} to {} committed, but {} has only their {}", first_index, last_index,
        tip.directory.string(), tip.kind == Kind::snapshot_certificate ? "certificate" : "manifest"));
  }
  losses.by_damage.push_back(fmt::format("{} shows that entries {} to {} committed, but no source holds them",
                                         describe_file(tip), first_index, last_index));
}

// A replay that mixes the sides of a fork ends as it does at a gap. `first_index` is the lowest last_index of
// a segment whose certificate follows selected.commit_index. Throws Error(corrupt_data) at a fork.
void check_unreplayed_segments(const AuditContext& context, const EpochTree& tree,
                               const AuditedLedger& selected, const Epoch& epoch, LogIndex first_index) {
  const IndexRange range{std::min(first_index, selected.commit_index + 1), selected.last_index + 1};
  const size_t position = std::max<size_t>(selected.locate_checkpoint(selected.commit_index + 1), 1) - 1;
  const auto conflict = find_root_conflict(tree, context.archives, epoch, range, selected.directory,
                                           selected.get_checkpoint(position));
  if (!conflict) return;
  throw_error(ErrorCode::corrupt_data,
              "the ledger has forked: {} and {} have committed different entries through index {}; {}",
              conflict->first_path.string(), conflict->second_path.string(), conflict->last_index,
              fork_remedy);
}

// find_divergent_segments classifies segments only back to the last gap, so a replay that ends before that
// gap can be on either side of a fork in `epoch`. One that has the highest log's checkpoint is on its side.
bool is_side_proven_by_log(const SourceSurvey& survey, const AuditedLedger& selected, const Epoch& epoch) {
  const Checkpoint* highest = nullptr;
  for (const CertifiedTip& tip : survey.get_tips()) {
    if (tip.kind == CertifiedTip::Kind::log && (highest == nullptr || highest->id < tip.checkpoint.id))
      highest = &tip.checkpoint;
  }
  if (highest == nullptr || !selected.contains_checkpoint(*highest)) return false;
  return std::ranges::any_of(selected.branch.get_divergent_segments(), [&](const auto& entry) {
    return entry.second.epoch == &epoch && entry.second.last_shared_index < highest->id.index;
  });
}

// The tips omit the shorter side of a fork if an archive has both sides. Throws Error(corrupt_data) if a
// segment that `epoch` has certified contradicts `selected`, unless a data directory has selected the side.
void check_archived_segments(const AuditContext& context, const SourceSurvey& survey,
                             const AuditedLedger& selected, const Epoch& epoch) {
  if (is_side_proven_by_log(survey, selected, epoch)) return;
  const EpochTree& tree = survey.get_tree();
  std::optional<std::pair<std::filesystem::path, EntryId>> conflict;
  LogIndex first_unreplayed_index = UINT64_MAX;
  const auto compare_manifest = [&](const SegmentFile& file) {
    if (conflict || !is_archived_object(file.path)) return;
    const SegmentManifest manifest = read_segment_manifest(file.path);
    const Checkpoint& checkpoint = manifest.certificate.checkpoint;
    if (manifest.chunks.empty() || checkpoint.id.index <= selected.start_index) return;
    if (checkpoint.id.index > selected.commit_index) {
      first_unreplayed_index = std::min(first_unreplayed_index, manifest.range.last_index);
    } else if (!selected.holds_checkpoint(checkpoint) &&
               tree.find_certifying_epoch(manifest.certificate) == &epoch) {
      conflict.emplace(file.path, checkpoint.id);
    }
  };
  for (const std::filesystem::path& source : context.archives) {
    // The replay reports the files that cannot be read.
    try {
      describe_failure([&] {
        SegmentFiles(source, ObjectKind::manifest)
            .visit_files({selected.start_index + 1, UINT64_MAX},
                         [&](const SegmentFile& file) { describe_failure([&] { compare_manifest(file); }); });
      });
    } catch (const std::filesystem::filesystem_error&) {
      continue;
    }
  }
  if (conflict) {
    throw_error(ErrorCode::corrupt_data,
                "the ledger has forked: {} is certified at {}, which the replay of {} lacks; {}",
                conflict->first.string(), format_transaction_id(conflict->second),
                selected.directory.string(), fork_remedy);
  }
  if (first_unreplayed_index != UINT64_MAX)
    check_unreplayed_segments(context, tree, selected, epoch, first_unreplayed_index);
}

// `tip` is the highest of an epoch, and is not on the branch of `selected_epoch`.
void check_other_epoch(const CertifiedTip& tip, const Epoch& selected_epoch, const Epoch& target_epoch,
                       bool is_epoch_chosen, Losses& losses) {
  const Epoch& epoch = *tip.epoch;
  const std::string subject = fmt::format("{} shows entries through {}", describe_file(tip),
                                          format_transaction_id(tip.checkpoint.id));
  // Even the replicas that a recovery replaced can have committed after its own, as if that was a rehearsal.
  const bool is_later = std::is_gt(compare_ledger_times(epoch, selected_epoch)) ||
                        (!is_epoch_chosen && !std::is_lt(compare_epochs(epoch, selected_epoch)));
  if (&epoch == &target_epoch) {
    losses.by_damage.push_back(subject + " of a later epoch, but no source holds them");
  } else if (is_later) {
    losses.by_damage.push_back(
        fmt::format("{} of an epoch that may be later than the salvaged one; --epoch {} selects it", subject,
                    epoch.get_first_term()));
  } else if (!epoch.is_ancestor_of(selected_epoch)) {
    losses.by_disaster.push_back(
        fmt::format("{} of the epoch {}, which are discarded", subject, epoch.get_first_term()));
  }
}

}  // namespace

void throw_fork_error(const AuditedLedger& selected, const Checkpoint& checkpoint,
                      const std::filesystem::path& directory) {
  throw_error(ErrorCode::corrupt_data,
              "{} lacks the certified checkpoint {} of {}; `lemark audit` explains the difference",
              selected.directory.string(), format_transaction_id(checkpoint.id), directory.string());
}

void report_forked_segments(const std::vector<AuditedLedger>& ledgers, const WarningHandler& report_warning,
                            Losses& losses) {
  std::set<std::filesystem::path> paths;
  std::set<std::string> directories;
  LogIndex first_index = UINT64_MAX;
  for (const AuditedLedger& ledger : ledgers) {
    for (const auto& [frames_path, segment] : ledger.branch.get_divergent_segments()) {
      if (segment.epoch != ledger.branch.get_epoch() || !is_data_directory(ledger.directory)) continue;
      directories.insert(ledger.directory.string());
      first_index = std::min(first_index, segment.last_shared_index + 1);
      if (!paths.insert(segment.manifest_path).second) continue;
      report_warning(fmt::format("{} and {} are certified at {}, on the other side of a fork than {}",
                                 segment.manifest_path.string(), frames_path.filename().string(),
                                 format_transaction_id(segment.checkpoint.id), ledger.directory.string()));
    }
  }
  if (paths.empty()) return;
  losses.by_disaster.push_back(
      fmt::format("the ledger has forked: archived segments have other committed entries from {} on than {}, "
                  "and are discarded",
                  first_index, fmt::join(directories, ", ")));
}

void check_certificates(const AuditContext& context, const SourceSurvey& survey,
                        const AuditedLedger& selected, const Epoch& selected_epoch, bool is_epoch_chosen,
                        const WarningHandler& report_warning, Losses& losses) {
  // The replay can end at the resume checkpoint of a later epoch. If that has run, it has discarded the rest.
  const Epoch& target_epoch = *context.branch.get_epoch();
  const bool has_target_run = std::ranges::count(survey.get_tips(), &target_epoch, &CertifiedTip::epoch) > 0;
  const Epoch& last_epoch =
      has_target_run && selected_epoch.is_ancestor_of(target_epoch) ? target_epoch : selected_epoch;
  std::vector<CertifiedTip> tips = survey.get_tips();
  std::ranges::stable_sort(tips, std::greater(), [](const CertifiedTip& tip) { return tip.checkpoint.id; });
  std::set<const Epoch*> checked_epochs;
  for (const CertifiedTip& tip : tips) {
    const EntryId id = tip.checkpoint.id;
    if (tip.epoch == nullptr) {
      if (selected.contains_checkpoint(tip.checkpoint)) continue;
      losses.by_damage.push_back(fmt::format(
          "{} shows entries through {} of a configuration or of a recovery that --history lacks; if "
          "they are the later ones, they are lost",
          describe_file(tip), format_transaction_id(id)));
    } else if (selected_epoch.keeps_entry(*tip.epoch, id)) {
      // An earlier recovery has selected the side of a fork in its epoch.
      if (last_epoch.keeps_entry(*tip.epoch, id) &&
          (tip.epoch == &selected_epoch || !is_on_other_side(selected, tip)))
        check_own_tip(context, selected, tip, report_warning, losses);
    } else if (!checked_epochs.insert(tip.epoch).second) {
      continue;
    } else if (survey.get_tree().is_eligible(*tip.epoch)) {
      check_other_epoch(tip, selected_epoch, target_epoch, is_epoch_chosen, losses);
    } else {
      report_warning(fmt::format("{} is left out at {}, since a drill and production share no later entry",
                                 describe_file(tip), format_transaction_id(id)));
    }
  }
  // A replay that ends before that checkpoint can be on the side of a fork that the recovery has discarded.
  if (&last_epoch == &selected_epoch ||
      selected.last_index < last_epoch.recoveries.at(selected_epoch.recoveries.size()).resume_id.index)
    check_archived_segments(context, survey, selected, selected_epoch);
}

}  // namespace lemark
