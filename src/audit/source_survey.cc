#include "audit/source_survey.h"

#include "audit/log_scan.h"
#include "audit/segment_objects.h"
#include "audit/snapshot_directory.h"
#include "audit/source_directories.h"
#include "history/certified_catalog.h"

namespace lemark {
namespace {

// No root covers the certificate that a frame embeds, so the last ones of a log may be forged.
constexpr size_t max_log_certificate_count = 64;

struct SurveyedLog {
  std::deque<CommitCertificate> certificates;  // The last ones, the latest first.
  std::optional<Recovery> last_recovery;
  std::optional<Timestamp> last_ledger_time;
};

SurveyedLog summarize_log(std::span<const StoredLogFile> files, EpochTree& tree) {
  SurveyedLog summary;
  const auto add_record = [&](const LogRecord& record) {
    const auto* frame = std::get_if<SharedFrame>(&record);
    const auto certificate = frame != nullptr ? (*frame)->certificate : std::get<CommitCertificate>(record);
    if (certificate) summary.certificates.push_front(*certificate);
    if (summary.certificates.size() > max_log_certificate_count) summary.certificates.pop_back();
    if (frame == nullptr) return true;
    summary.last_ledger_time = (*frame)->header.ledger_time;
    tree.add_links(**frame);
    if (const auto recovery = find_recovery_proposal(**frame))
      summary.last_recovery = make_recovery(recovery->proposal);
    return true;
  };
  for (const StoredLogFile& file : files) scan_stored_log_file(file, add_record);
  std::ranges::stable_sort(summary.certificates, std::greater(), [](const CommitCertificate& certificate) {
    return certificate.checkpoint.id.index;
  });
  return summary;
}

}  // namespace

void SourceSurvey::add_sources(const std::vector<std::filesystem::path>& directories, LogIndex first_index,
                               const std::vector<std::filesystem::path>& backups) {
  directories_ = directories;
  first_index_ = first_index;
  // The replay of a directory reports the files that cannot be read.
  const auto survey_each = [](const std::vector<std::filesystem::path>& paths, const auto& survey_directory) {
    for (const std::filesystem::path& path : paths) {
      try {
        describe_failure([&] { survey_directory(path); });
      } catch (const std::filesystem::filesystem_error&) {
        continue;
      }
    }
  };
  survey_each(backups, [&](const auto& directory) { survey_snapshot(directory, /*is_source=*/false); });
  survey_each(directories, [&](const auto& directory) { survey_snapshot(directory, /*is_source=*/true); });
  survey_each(directories, [&](const auto& directory) { survey_segments(directory, first_index); });
  // One log may need the links of another.
  std::vector<std::filesystem::path> unverified_logs;
  survey_each(directories, [&](const auto& directory) {
    if (!survey_log(directory)) unverified_logs.push_back(directory);
  });
  survey_each(unverified_logs, [&](const auto& directory) { survey_log(directory); });
  for (const SegmentCertificate& segment : std::exchange(unverified_segments_, {}))
    add_segment(segment, tree_.find_signing_epoch(segment.certificate));
  for (const auto* paths : {&directories, &backups})
    survey_each(*paths, [&](const auto& directory) { survey_catalog(directory); });
  if (tree_.get_epoch_count() == 1) return;
  for (const auto& [epoch, file] : last_segments_) {
    if (const FramesObject object = read_frames_object(file); object.error.empty() && !object.frames.empty())
      add_ledger_time(*epoch, object.frames.back()->header.ledger_time);
  }
}

void SourceSurvey::survey_snapshot(const std::filesystem::path& directory, bool is_source) {
  const std::filesystem::path snapshot_directory = locate_snapshot_directory(directory);
  if (!exists(snapshot_directory / "certified")) return;
  Configuration genesis = tree_.get_known_epoch().history.get_genesis();
  genesis.expects_drill = true;
  const SnapshotProof proof = read_snapshot_proof(get_posix_file_system(), snapshot_directory);
  const StoredSnapshot snapshot = open_certified_snapshot(genesis, proof, snapshot_directory / "pieces");
  const Epoch& epoch = tree_.add_history(snapshot.get_configurations());
  const Checkpoint& certified = proof.certificate.checkpoint;
  add_tip({CertifiedTip::Kind::snapshot, directory, &epoch, snapshot.get_checkpoint(),
           snapshot.id.last_id.index});
  add_tip({CertifiedTip::Kind::snapshot_certificate, directory, &epoch, certified, certified.id.index});
  add_ledger_time(epoch, snapshot.manifest.summary.time.ledger_time);
  if (is_source) set_disk_epoch(directory, epoch);
}

bool SourceSurvey::survey_log(const std::filesystem::path& directory) {
  const std::vector<StoredLogFile> files = list_stored_log_files(directory);
  if (files.empty()) return true;
  // The last log file repeats the highest earlier certificate.
  SurveyedLog summary = summarize_log(std::span(files).last(1), tree_);
  const auto is_verified = [&] {
    return !summary.certificates.empty() &&
           tree_.find_certifying_epoch(summary.certificates.front()) != nullptr;
  };
  if (files.size() > 1 && (!is_verified() || !summary.last_ledger_time))
    summary = summarize_log(files, tree_);
  const Epoch* log_epoch = summary.last_recovery ? tree_.find_epoch(*summary.last_recovery) : nullptr;
  for (const CommitCertificate& certificate : summary.certificates) {
    if (log_epoch == nullptr) log_epoch = tree_.find_signing_epoch(certificate);
    if (const Epoch* epoch = tree_.find_certifying_epoch(certificate)) {
      add_tip({CertifiedTip::Kind::log, directory, epoch, certificate.checkpoint,
               certificate.checkpoint.id.index});
      if (log_epoch->is_ancestor_of(*epoch)) log_epoch = epoch;
      break;
    }
  }
  if (log_epoch == nullptr) return false;
  set_disk_epoch(directory, *log_epoch);
  if (summary.last_ledger_time) add_ledger_time(*log_epoch, *summary.last_ledger_time);
  return is_verified();
}

void SourceSurvey::survey_segments(const std::filesystem::path& directory, LogIndex first_index) {
  const auto read_links = [&](const SegmentFile& frames) {
    std::optional<CommitCertificate> last_certificate;
    for (const SharedFrame& frame : read_frames_object(frames).frames) {
      tree_.add_links(*frame);
      if (frame->certificate) last_certificate = frame->certificate;
    }
    return last_certificate;
  };
  std::set<size_t> described_path_hashes;
  const auto survey_manifest = [&](const SegmentFile& file) {
    if (is_archived_object(file.path)) verify_object_digest(file.path, ObjectKind::manifest);
    const SegmentManifest manifest = read_segment_manifest(file.path);
    if (manifest.chunks.empty()) return;  // A table of the reference tree has no certificate.
    SegmentCertificate segment{directory,
                               {manifest.range, get_object_path(file.path, manifest, ObjectKind::frames)},
                               manifest.certificate};
    described_path_hashes.insert(hash_value(segment.frames.path));
    if (const Epoch* epoch = tree_.find_certifying_epoch(manifest.certificate))
      return add_segment(segment, epoch);
    read_links(segment.frames);
    unverified_segments_.push_back(std::move(segment));
  };
  const IndexRange range{first_index, UINT64_MAX};
  SegmentFiles(directory, ObjectKind::manifest).visit_files(range, [&](const SegmentFile& file) {
    describe_failure([&] { survey_manifest(file); });
  });
  SegmentFiles(directory, ObjectKind::frames).visit_files(range, [&](const SegmentFile& file) {
    if (described_path_hashes.contains(hash_value(file.path))) return;
    const auto certificate = read_links(file);
    const Epoch* epoch = certificate ? tree_.find_certifying_epoch(*certificate) : nullptr;
    if (epoch != nullptr) add_segment({directory, file, *certificate}, epoch);
  });
}

void SourceSurvey::add_segment(const SegmentCertificate& segment, const Epoch* epoch) {
  const auto& [directory, frames, certificate] = segment;
  // A local manifest has no digest, so damage could explain its certificate.
  if (epoch == nullptr && !is_archived_object(frames.path)) return;
  const bool has_frames = exists(frames.path);
  add_tip({has_frames ? CertifiedTip::Kind::segment : CertifiedTip::Kind::manifest_without_frames, directory,
           epoch, certificate.checkpoint,
           std::min(frames.range.last_index, certificate.checkpoint.id.index)});
  if (epoch == nullptr || !has_frames) return;
  SegmentFile& last_segment = last_segments_[epoch];
  if (frames.range.first_index >= last_segment.range.first_index) last_segment = frames;
  if (is_data_directory(directory)) return set_disk_epoch(directory, *epoch);
  std::vector<const Epoch*>& epochs = stored_epochs_[directory];
  if (std::ranges::count(epochs, epoch) == 0) epochs.push_back(epoch);
}

void SourceSurvey::survey_catalog(const std::filesystem::path& directory) {
  const CertifiedCatalog catalog =
      parse_certified_catalog(read_file(get_posix_file_system(), locate_certified_catalog(directory)));
  const CatalogRoot& root = catalog.root;
  CertifiedTip tip{CertifiedTip::Kind::catalog, directory, nullptr, root.checkpoint, root.get_last_index()};
  bool is_configuration_known = false;
  for (const Epoch* epoch : tree_.list_eligible_epochs()) {
    is_configuration_known |= root.configuration_number <= epoch->history.get_latest().number;
    if (!describe_failure([&] { verify_certified_catalog(epoch->history, catalog); }).empty()) continue;
    // Its voters may have adopted the segments of an earlier epoch.
    tip.epoch = &tree_.add_history(epoch->history.copy_prefix(root.checkpoint.configuration_number));
  }
  // The catalog of a drill shows no entry that production lacks.
  for (const Epoch& epoch : tree_.get_epochs()) {
    if (tip.epoch == nullptr &&
        describe_failure([&] { verify_certified_catalog(epoch.history, catalog); }).empty())
      return;
  }
  if (tip.epoch != nullptr || !is_configuration_known) add_tip(std::move(tip));
}

void SourceSurvey::add_tip(CertifiedTip tip) {
  const auto existing = std::ranges::find_if(tips_, [&](const CertifiedTip& other) {
    return other.kind == tip.kind && other.epoch == tip.epoch && other.directory == tip.directory;
  });
  if (existing == tips_.end()) return tips_.push_back(std::move(tip));
  if (tip.last_index > existing->last_index) *existing = std::move(tip);
}

void SourceSurvey::add_ledger_time(const Epoch& epoch, Timestamp time) {
  std::optional<Timestamp>& last_time = tree_.add_history(epoch.history).last_ledger_time;
  last_time = std::max(last_time.value_or(0), time);
}

// A replica can have files of several epochs: older segments, or a snapshot that it has just installed.
void SourceSurvey::set_disk_epoch(const std::filesystem::path& directory, const Epoch& epoch) {
  std::vector<const Epoch*>& epochs = stored_epochs_[directory];
  if (epochs.empty() || !epoch.is_ancestor_of(*epochs.front())) epochs = {&epoch};
}

const std::vector<const Epoch*>& SourceSurvey::get_stored_epochs(
    const std::filesystem::path& directory) const {
  static const std::vector<const Epoch*> no_epochs;
  const auto entry = stored_epochs_.find(directory);
  return entry == stored_epochs_.end() ? no_epochs : entry->second;
}

const DivergentSegments& SourceSurvey::load_divergent_segments(const DivergenceKey& key,
                                                               const LedgerTip& tip) const {
  std::unique_lock lock(divergence_mutex_);
  DivergenceResult& result = divergence_results_[key];
  lock.unlock();
  std::call_once(result.once_flag,
                 [&] { result.segments = find_divergent_segments(tree_, directories_, first_index_, tip); });
  return result.segments;
}

const DivergentSegments& SourceSurvey::get_divergent_segments(const std::filesystem::path& directory) const {
  LedgerTip ledger_tip;
  for (const CertifiedTip& tip : tips_) {
    if (tip.kind == CertifiedTip::Kind::log && tip.directory == directory)
      ledger_tip = {
          .data_directories = {directory}, .log_checkpoint = tip.checkpoint, .last_index = tip.last_index};
  }
  return load_divergent_segments(directory, ledger_tip);
}

const DivergentSegments& SourceSurvey::get_divergent_segments(const Epoch& epoch) const {
  LedgerTip ledger_tip;
  const auto add_tips = [&](CertifiedTip::Kind kind) {
    for (const CertifiedTip& tip : tips_) {
      if (tip.epoch != &epoch || tip.kind != kind) continue;
      if (kind == CertifiedTip::Kind::log) {
        ledger_tip.data_directories.push_back(tip.directory);
        if (tip.last_index > ledger_tip.last_index) ledger_tip.log_checkpoint = tip.checkpoint;
      }
      ledger_tip.last_index = std::max(ledger_tip.last_index, tip.last_index);
    }
  };
  if (follows_logs_ || !epoch.recoveries.empty()) add_tips(CertifiedTip::Kind::log);
  if (!epoch.recoveries.empty() && (!follows_logs_ || ledger_tip.data_directories.empty())) {
    ledger_tip.segment_epoch = &epoch;
    add_tips(CertifiedTip::Kind::segment);
  }
  return load_divergent_segments(&epoch, ledger_tip);
}

const Epoch& SourceSurvey::find_highest_stored_epoch() const {
  const Epoch* highest = tree_.list_eligible_epochs().front();
  for (const auto& [directory, epochs] : stored_epochs_) {
    for (const Epoch* epoch : epochs) {
      if (tree_.is_eligible(*epoch) && std::is_gt(compare_epochs(*epoch, *highest))) highest = epoch;
    }
  }
  return *highest;
}

const Epoch& SourceSurvey::find_current_epoch() const {
  const Epoch* current = &tree_.get_known_epoch();
  for (const Epoch* epoch : tree_.list_eligible_epochs()) {
    const std::partial_ordering time_order = compare_ledger_times(*epoch, *current);
    const bool uses_time = time_order != std::partial_ordering::unordered &&
                           !epoch->is_ancestor_of(*current) && !current->is_ancestor_of(*epoch);
    // The user's history yields only if both orders are against it.
    if (std::is_gt(compare_epochs(*epoch, *current)) && (!uses_time || std::is_gt(time_order)))
      current = epoch;
  }
  return *current;
}

}  // namespace lemark
