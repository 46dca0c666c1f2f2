#include "server/history_config.h"

#include "server/config_values.h"

namespace lemark {
namespace {

constexpr uint64_t max_timeout_seconds = 600;
constexpr uint64_t max_lookup_thread_count = 1024;

std::shared_ptr<Archive> read_directory_archive(TomlReader& table,
                                                const std::filesystem::path& base_directory,
                                                const ReplicaOptions& options) {
  const std::filesystem::path root = read_path(table, "directory", base_directory);
  if (is_inside(root, options.data_directory)) {
    table.throw_key_error("directory", "must be outside data_directory");
  }
  return make_directory_archive(get_posix_file_system(), root, format_replica_name(options.id));
}

std::shared_ptr<Archive> read_s3_archive(TomlReader& table, const std::filesystem::path& base_directory) {
  S3Options options;
  options.region = table.get_string("region", options.region);
  options.timeout_seconds =
      table.get_integer("timeout_seconds", 1, max_timeout_seconds, options.timeout_seconds);
  TomlReader credentials = TomlReader::load_file(read_path(table, "credentials_file", base_directory));
  options.access_key_id = credentials.get_string("access_key_id");
  options.secret_access_key = credentials.get_string("secret_access_key");
  credentials.reject_unknown_keys();
  return table.parse_string("url", [&](const std::string& url) {
    options.url = url;
    return make_s3_archive(options);
  });
}

}  // namespace

void read_history_options(TomlReader& file, const std::filesystem::path& base_directory,
                          ReplicaOptions& options) {
  HistoryOptions& history = options.history;
  TomlReader table = file.get_table("history");
  read_integer(table, "segment_entry_count", 1, max_segment_entry_count, history.segment_entry_count);
  read_integer(table, "segment_bytes", 1, max_segment_frame_bytes, history.segment_bytes);
  read_integer(table, "local_retention_bytes", 0, INT64_MAX, history.local_retention_bytes);
  read_integer(table, "lookup_thread_count", 1, max_lookup_thread_count, history.lookup_thread_count);
  read_milliseconds(table, "scrub_interval_ms", 1, history.scrub_interval);
  table.reject_unknown_keys();

  for (TomlReader& entry : file.get_tables("archives")) {
    const bool is_directory = entry.has_key("directory");
    if (is_directory == entry.has_key("url")) entry.throw_key_error("url", "give either it or directory");
    auto archive = is_directory ? read_directory_archive(entry, base_directory, options)
                                : read_s3_archive(entry, base_directory);
    entry.reject_unknown_keys();
    for (const auto& earlier : history.archives) {
      if (is_inside(archive->get_location(), earlier->get_location()) ||
          is_inside(earlier->get_location(), archive->get_location())) {
        entry.throw_key_error(is_directory ? "directory" : "url",
                              fmt::format("is not independent of the archive {}", earlier->get_location()));
      }
    }
    history.archives.push_back(std::move(archive));
  }
}

}  // namespace lemark
