#include "history/archive_registry.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "common/text.h"
#include "history/archive_refill.h"

namespace lemark {
namespace {

constexpr std::string_view file_header = "lemark/archives/v1";
constexpr size_t max_inspected_manifest_count = 64;
constexpr const char* locations_file_name = "archives-configured";
constexpr uint64_t generations_per_directory = 1024;
constexpr auto lock_retry_interval = std::chrono::milliseconds(10);
constexpr int max_lock_attempt_count = 3000;

size_t count_names(const std::vector<std::string>& names, const std::string& prefix) {
  return std::ranges::count_if(names, [&](const std::string& name) { return name.starts_with(prefix); });
}

std::string read_marker_identity(Archive& archive, const std::string& name) {
  try {
    return archive.read_object_identity(name);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) throw;
    throw_unknown_archive(archive, "it lacks this replica's identity marker");
  }
}

uint64_t find_first_configuration_number(const ConfigurationHistory& history, ReplicaId replica) {
  uint64_t number = history.get_latest().number;
  while (number > 0 && history.find_configuration(number - 1)->find_replica(replica) != nullptr) --number;
  return number;
}

// Storage that has another use is more likely to be named by mistake, and to be emptied by its owner.
void reject_shared_storage(Archive& archive) {
  std::string name;
  if (const std::string failure = describe_failure([&] { name = archive.find_foreign_object(); });
      !failure.empty())
    throw_unknown_archive(archive, fmt::format("it is new, and its storage cannot be listed ({})", failure));
  if (!name.empty())
    throw_unknown_archive(archive,
                          fmt::format("it is new, and its storage holds the unrelated {}", quote_text(name)));
}

}  // namespace

void throw_unknown_archive(const Archive& archive, std::string_view cause) {
  throw_error(ErrorCode::unavailable,
              "{}, so it is probably unmounted, swapped or mistyped; if it is the intended storage, run "
              "`lemarkd adopt-archive {}`",
              cause, archive.get_location());
}

ArchiveRegistry::ArchiveRegistry(FileSystem& file_system, const std::filesystem::path& signer_directory,
                                 std::shared_ptr<const ConfigurationHistory> history, ReplicaId replica,
                                 std::vector<std::shared_ptr<Archive>> archives, size_t required_claim_count,
                                 uint64_t seed)
    : file_system_(file_system),
      path_(signer_directory / "archives"),
      history_(std::move(history)),
      replica_(replica),
      archives_(std::move(archives)),
      required_claim_count_(required_claim_count),
      ledger_id_(to_hex(compute_configuration_digest(history_->get_genesis()))),
      next_marker_number_(seed) {}

// After the header, each line is a marker's name, a space and a location, or '=' and the identity of
// the preceding marker. Readers that know no identities ignore a line without a space.
ArchiveRegistry::MarkerNames ArchiveRegistry::read_marker_names() const {
  MarkerNames names;
  Marker* marker = nullptr;
  for (const std::string& line : read_file_lines(file_system_, path_)) {
    if (const size_t separator = line.find(' '); separator != std::string::npos) {
      marker = &names[line.substr(separator + 1)];
      marker->name = line.substr(0, separator);
    } else if (marker != nullptr && line.starts_with('=')) {
      marker->identity = line.substr(1);
    }
  }
  return names;
}

std::shared_ptr<File> ArchiveRegistry::lock_files() {
  auto file = file_system_.open_file(path_.string() + ".lock", OpenMode::create_or_truncate);
  for (int attempt = 1; attempt < max_lock_attempt_count; ++attempt) {
    if (describe_failure([&] { file->acquire_lock(); }).empty()) return file;
    std::this_thread::sleep_for(lock_retry_interval);
  }
  file->acquire_lock();
  return file;
}

void ArchiveRegistry::write_marker_names(const MarkerNames& names) {
  std::string text = fmt::format("{}\n", file_header);
  for (const auto& [location, marker] : names)
    text += fmt::format("{} {}\n={}\n", marker.name, location, marker.identity);
  replace_file(file_system_, path_, to_byte_view(text));
}

void ArchiveRegistry::verify_marker(Archive& archive, const Marker& marker) {
  std::string identity = read_marker_identity(archive, marker.name);
  if (identity == marker.identity) return;
  if (!marker.identity.empty())
    throw_unknown_archive(archive, "it has only a copy of this replica's identity marker");
  // A release that records no identities has also counted segments as archived that one archive lacked.
  record_marker(archive, {marker.name, std::move(identity)}, true);
}

LedgerMatch ArchiveRegistry::match_segments(Archive& archive, LogIndex index) const {
  LedgerMatch result = LedgerMatch::unknown;
  size_t inspected_count = 0;
  const std::vector<std::string> names = archive.list_objects(format_archive_directory(index));
  for (const std::string& name : names) {
    const auto range = parse_manifest_name(name);
    if (!range) continue;
    if (result == LedgerMatch::same || ++inspected_count > max_inspected_manifest_count) break;
    const Bytes encoded =
        read_encoded_manifest([&](size_t max_bytes) { return archive.read_back_object(name, max_bytes); });
    if (name != format_object_name(*range, ObjectKind::manifest, compute_sha256({encoded}))) continue;
    const SegmentManifest manifest = parse_segment_manifest(encoded);
    const auto is_listed = [&](ObjectKind kind, const Extent& extent) {
      return std::ranges::count(names, format_object_name(*range, kind, extent.digest)) > 0;
    };
    // A write that overlaps an unmount leaves a single object in the mount point.
    if (!is_listed(ObjectKind::index, manifest.index_object) ||
        !is_listed(ObjectKind::frames, manifest.frames_object))
      continue;
    const LedgerMatch match = match_segment_manifest(*history_, manifest);
    if (match != LedgerMatch::unknown) result = match;
  }
  return result;
}

bool ArchiveRegistry::holds_own_ledger(Archive& archive, LogIndex recent_index) const {
  const std::vector<std::string> markers = archive.list_objects(archive_marker_directory);
  if (count_names(markers, fmt::format("{}/{}-", archive_marker_directory, ledger_id_)) > 0) return true;
  LedgerMatch match = match_segments(archive, 0);
  if (match == LedgerMatch::unknown && recent_index >= archive_directory_entry_count) {
    match = match_segments(archive, recent_index);
  }
  if (match == LedgerMatch::same) return true;
  if (match == LedgerMatch::unknown && markers.empty()) return false;
  throw_error(ErrorCode::unavailable,
              "it belongs to another ledger; give {} a directory or prefix of its own",
              history_->get_genesis().origin);
}

bool ArchiveRegistry::has_joined_running_ledger() const {
  const uint64_t number = find_first_configuration_number(*history_, replica_);
  return number > 0 && history_->find_resume_checkpoint(number - 1) == nullptr;
}

void ArchiveRegistry::claim_empty_archive(Archive& archive, const MarkerNames& names) {
  const size_t configured_count = std::ranges::count_if(
      archives_, [&](const auto& entry) { return names.contains(entry->get_location()); });
  const bool has_replaced_location = configured_count < names.size();
  if (names.contains(archive.get_location()) || has_replaced_location || has_joined_running_ledger()) {
    throw_unknown_archive(archive, "it holds nothing of this ledger");
  }
  const std::string prefix = fmt::format("{}/{}-", archive_claim_directory, ledger_id_);
  if (const std::string name = prefix + format_replica_name(replica_); !has_object(archive, name)) {
    reject_shared_storage(archive);
    archive.write_object(name, to_byte_view("lemark/archive-claim/v1\n"));
  }
  const size_t claim_count = count_names(archive.list_objects(archive_claim_directory), prefix);
  if (claim_count >= required_claim_count_) return;
  is_awaiting_claims_ = true;
  throw_unknown_archive(
      archive, fmt::format("it is new, and only {} of the required {} replicas have reached it", claim_count,
                           required_claim_count_));
}

ArchiveRegistry::Marker ArchiveRegistry::write_marker(Archive& archive, std::string_view prefix) {
  const std::string name =
      fmt::format("{}{}-{:016x}", prefix, format_replica_name(replica_), next_marker_number_++);
  archive.write_object(
      name, to_byte_view(fmt::format("lemark/archive-marker/v1\n{}\n", history_->get_genesis().origin)));
  return {name, read_marker_identity(archive, name)};
}

void ArchiveRegistry::record_marker(const Archive& archive, Marker marker, bool needs_refill) {
  const auto lock = lock_files();
  if (needs_refill)
    request_archive_refill(file_system_, get_signer_directory(), marker.name, {archive.get_location()});
  MarkerNames names = read_marker_names();
  names[archive.get_location()] = std::move(marker);
  write_marker_names(names);
}

void ArchiveRegistry::request_refill(const Archive& archive) {
  const auto lock = lock_files();
  request_archive_refill(file_system_, get_signer_directory(), fmt::format("{:016x}", next_marker_number_++),
                         {archive.get_location()});
}

void ArchiveRegistry::register_archive(Archive& archive, bool needs_refill) {
  Marker marker = write_marker(archive, fmt::format("{}/{}-", archive_marker_directory, ledger_id_));
  record_marker(archive, std::move(marker), needs_refill);
}

// These markers are outside archive_marker_directory, so that its listing stays short.
void ArchiveRegistry::renew_marker(Archive& archive, uint64_t generation) {
  const Marker current = read_marker_names()[archive.get_location()];
  const std::string prefix = fmt::format("{}/{:08}/{:011}-", archive_generation_directory,
                                         generation / generations_per_directory, generation);
  if (generation == 0 || current.name.starts_with(prefix)) return;
  Marker marker = write_marker(archive, prefix);
  // The location may have come to name other storage before the write.
  verify_marker(archive, current);
  verify_marker(archive, marker);
  record_marker(archive, std::move(marker), false);
}

void ArchiveRegistry::adopt_archive(Archive& archive, bool has_archived_segments) {
  archive.reset_volume_binding();
  holds_own_ledger(archive, 0);
  if (has_archived_segments && read_marker_names().empty()) record_all_as_used();
  register_archive(archive, true);
}

void ArchiveRegistry::record_configured_locations() {
  if (has_recorded_locations_ || archives_.empty()) return;
  std::set<std::string> locations;
  for (const auto& archive : archives_) locations.insert(archive->get_location());
  const std::filesystem::path path = get_signer_directory() / locations_file_name;
  const std::vector<std::string> lines = read_file_lines(file_system_, path);
  const std::set<std::string> previous_locations(lines.begin(), lines.end());
  if (locations != previous_locations) {
    std::set<std::string> target_locations = locations;
    // A removed archive may have held the second copy of any segment.
    if (std::ranges::includes(locations, previous_locations))
      std::erase_if(target_locations,
                    [&](const auto& location) { return previous_locations.contains(location); });
    const auto lock = lock_files();
    if (!previous_locations.empty()) {
      request_archive_refill(file_system_, get_signer_directory(),
                             fmt::format("{:016x}", next_marker_number_++), std::move(target_locations));
    }
    replace_file(file_system_, path, to_byte_view(fmt::format("{}\n", fmt::join(locations, "\n"))));
  }
  has_recorded_locations_ = true;
}

void ArchiveRegistry::record_all_as_used() {
  const auto lock = lock_files();
  MarkerNames names = read_marker_names();
  for (const auto& archive : archives_) names.try_emplace(archive->get_location());
  write_marker_names(names);
}

// An archive that began as a copy of another has that one's marker, but not the reverse.
void ArchiveRegistry::reject_duplicate(Archive& archive, const MarkerNames& names) const {
  for (const auto& earlier : archives_) {
    if (earlier.get() == &archive) return;
    const auto marker = names.find(earlier->get_location());
    if (marker == names.end() || marker->second.name.empty() || !has_object(archive, marker->second.name))
      continue;
    // An unreachable archive is not counted itself.
    const auto is_mutual =
        capture_error([&] { return has_object(*earlier, names.at(archive.get_location()).name); });
    if (is_mutual.index() == 0 && std::get<bool>(is_mutual)) {
      throw_error(ErrorCode::unavailable, "it is the same storage as the archive {}",
                  earlier->get_location());
    }
  }
}

void ArchiveRegistry::verify_archive(Archive& archive, const Catalog& catalog) {
  archive.reset_volume_binding();
  const CatalogTotals totals = catalog.get_totals();
  if (totals.segment_count > totals.unarchived_count && read_marker_names().empty()) record_all_as_used();
  const MarkerNames names = read_marker_names();
  const auto marker = names.find(archive.get_location());
  if (marker == names.end() || marker->second.name.empty()) {
    if (!holds_own_ledger(archive, catalog.get_gaps().back().first_index - 1)) {
      claim_empty_archive(archive, names);
    }
    // The replicas of a disaster recovery adopt segments that were verified in archives which may be lost.
    const bool has_recovered_ledger =
        find_first_configuration_number(*history_, replica_) > 0 && !has_joined_running_ledger();
    register_archive(archive, has_recovered_ledger || totals.segment_count > totals.unarchived_count);
    spdlog::info("registered the archive {}", archive.get_location());
  } else {
    verify_marker(archive, marker->second);
  }
  renew_marker(archive, totals.segment_count - totals.unarchived_count);
  reject_duplicate(archive, read_marker_names());
}

}  // namespace lemark
