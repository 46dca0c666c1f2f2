#include "history/archived_anchor.h"

namespace lemark {
namespace {

// Throws an Error unless the manifest `name` ends with `last_index`, and is an anchor.
SegmentAnchor read_archived_anchor(const History& history, const ConfigurationHistory& configurations,
                                   Archive& archive, const std::string& name, LogIndex last_index) {
  const Bytes encoded =
      read_encoded_manifest([&](size_t max_bytes) { return archive.read_range(name, 0, max_bytes); });
  const SegmentManifest manifest = parse_segment_manifest(encoded);
  const Checkpoint& checkpoint = manifest.certificate.checkpoint;
  verify_commit_certificate(configurations.get_certifying_configuration(checkpoint), manifest.certificate);
  if (manifest.range.last_index != last_index || checkpoint.id.index < last_index ||
      find_discarding_recovery(configurations, checkpoint))
    throw_error(ErrorCode::corrupt_data, "{} is not a segment of this ledger", name);
  const SegmentRecord record{
      .range = manifest.range,
      .manifest = {0, static_cast<uint32_t>(encoded.size()), compute_sha256({encoded})},
      .state = SegmentState::evicted};
  history.get_store().open_reader(record)->read_frames(last_index);
  return extract_anchor(manifest);
}

}  // namespace

std::optional<ArchivedAnchor> find_archived_anchor(const History& history,
                                                   const ConfigurationHistory& configurations,
                                                   IndexRange range) {
  // A segment that starts in the previous directory may reach into `range`.
  const LogIndex first_number = std::max<LogIndex>(range.first_index / archive_directory_entry_count, 1) - 1;
  for (LogIndex end_number = range.last_index / archive_directory_entry_count + 1; end_number > first_number;
       --end_number) {
    const std::string directory = format_archive_directory((end_number - 1) * archive_directory_entry_count);
    std::multimap<LogIndex, std::pair<Archive*, std::string>, std::greater<>> manifests;  // By last index.
    for (const auto& archive : history.get_options().archives) {
      for (const std::string& name : archive->list_objects(directory)) {
        const auto segment = parse_manifest_name(name);
        if (segment && segment->last_index >= range.first_index && segment->last_index < range.last_index)
          manifests.emplace(segment->last_index, std::pair(archive.get(), name));
      }
    }
    for (const auto& entry : manifests) {
      Result<SegmentAnchor> anchor = capture_error([&] {
        return read_archived_anchor(history, configurations, *entry.second.first, entry.second.second,
                                    entry.first);
      });
      if (anchor.index() == 0) return ArchivedAnchor{entry.first, std::get<0>(std::move(anchor))};
    }
  }
  return std::nullopt;
}

}  // namespace lemark
