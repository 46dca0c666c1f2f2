#include "startup/history_config.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <mutex>
#include <random>

#include "history/archive_registry.h"
#include "history/uploaded_ranges.h"
#include "startup/archive_path.h"
#include "startup/config_values.h"
#include "startup/mount_guard.h"

namespace lemark {
namespace {

// Each call waits for an archive, which takes far longer than starting its thread.
void run_loop_on_new_threads(size_t count, const LoopBody& body) {
  std::vector<std::future<void>> calls(count);
  for (size_t index = 0; index < count; ++index) calls[index] = std::async(body, index);
  for (std::future<void>& call : calls) call.get();
}

constexpr uint64_t default_timeout_seconds = 10;
constexpr auto credentials_reload_interval = std::chrono::seconds(1);
constexpr uint64_t max_timeout_seconds = 600;
constexpr uint64_t max_lookup_thread_count = 1024;

std::shared_ptr<Archive> read_directory_archive(TomlReader& table,
                                                const std::filesystem::path& base_directory,
                                                const ReplicaOptions& options, bool allow_local_archives) {
  const std::filesystem::path root =
      resolve_archive_path(read_unresolved_path(table, "directory", base_directory));
  if (is_inside(root, options.data_directory)) {
    table.throw_key_error("directory", "must be outside data_directory");
  }
  const auto archive = make_volume_archive(root, format_replica_name(options.id));
  return allow_local_archives ? archive : make_mount_guard(archive, options.data_directory);
}

// The values become HTTP headers. The message omits them, because they are secret.
S3Credentials validate_credentials(S3Credentials credentials, std::string_view source) {
  if (!std::ranges::all_of(credentials.access_key_id + credentials.session_token,
                           [](unsigned char character) { return std::isgraph(character) != 0; })) {
    throw_error(ErrorCode::invalid_argument,
                "{}: the access key ID or the session token has white space or a character that is not ASCII",
                source);
  }
  return credentials;
}

// Follows changes of the file. Thread-safe.
class CredentialsFile {
 public:
  explicit CredentialsFile(std::filesystem::path path)
      : path_(std::move(path)), credentials_(read_credentials()) {}

  // A file that is being rewritten can be invalid, so the previous credentials stay in use.
  S3Credentials get_credentials() {
    const std::lock_guard lock(mutex_);
    if (const auto now = std::chrono::steady_clock::now(); now >= next_reload_time_) {
      next_reload_time_ = now + credentials_reload_interval;
      const bool is_valid = describe_failure([&] { credentials_ = read_credentials(); }).empty();
      if (std::exchange(is_valid_, is_valid) && !is_valid) {
        spdlog::warn(
            "{} is invalid, so the previous credentials stay in use; `lemarkd check` names the cause",
            path_.string());
      }
    }
    return credentials_;
  }

 private:
  S3Credentials read_credentials() const {
    TomlReader file = TomlReader::load_file(path_);
    S3Credentials credentials{file.get_string("access_key_id"), file.get_string("secret_access_key"),
                              file.get_string("session_token", "")};
    file.reject_unknown_keys();
    return validate_credentials(std::move(credentials), path_.string());
  }

  const std::filesystem::path path_;
  std::mutex mutex_;
  S3Credentials credentials_;
  bool is_valid_ = true;
  std::chrono::steady_clock::time_point next_reload_time_;
};

std::string get_environment_variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing changes the environment.
  return value != nullptr ? value : "";
}

std::function<S3Credentials()> read_credentials_source(TomlReader& table,
                                                       const std::filesystem::path& base_directory) {
  if (table.has_key("credentials_file")) {
    // A renewal may replace a symbolic link.
    const auto file =
        std::make_shared<CredentialsFile>(read_unresolved_path(table, "credentials_file", base_directory));
    return [file] { return file->get_credentials(); };
  }
  const S3Credentials credentials = validate_credentials(
      {get_environment_variable("AWS_ACCESS_KEY_ID"), get_environment_variable("AWS_SECRET_ACCESS_KEY"),
       get_environment_variable("AWS_SESSION_TOKEN")},
      "the environment");
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    table.throw_key_error("credentials_file",
                          "is required unless AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are set");
  }
  return [credentials] { return S3Credentials(credentials); };
}

std::shared_ptr<Archive> read_s3_archive(TomlReader& table, const std::filesystem::path& base_directory,
                                         unsigned timeout_seconds) {
  S3Options options{.get_credentials = read_credentials_source(table, base_directory),
                    .timeout_seconds = timeout_seconds};
  options.region = table.get_string("region", options.region);
  if (table.has_key("ca_file")) {
    options.ca_path = read_unresolved_path(table, "ca_file", base_directory);
    if (std::error_code error; !is_regular_file(options.ca_path, error))
      table.throw_key_error("ca_file", "is not a file");
  }
  return table.parse_string("url", [&](const std::string& url) {
    options.url = url;
    return make_s3_archive(options);
  });
}

}  // namespace

void read_history_options(TomlReader& file, const std::filesystem::path& base_directory,
                          ReplicaOptions& options) {
  HistoryOptions& history = options.history;
  history.run_archive_loop = run_loop_on_new_threads;
  TomlReader table = file.get_table("history");
  read_integer(table, "segment_entry_count", 1, max_segment_entry_count, history.segment_entry_count);
  read_integer(table, "segment_bytes", 1, max_segment_frame_bytes, history.segment_bytes);
  read_integer(table, "local_retention_bytes", 0, INT64_MAX, history.local_retention_bytes);
  read_integer(table, "lookup_thread_count", 1, max_lookup_thread_count, history.lookup_thread_count);
  read_milliseconds(table, "scrub_interval_ms", 1, history.scrub_interval);
  const bool allow_local_archives = table.get_boolean("allow_local_archives", false);
  table.reject_unknown_keys();

  for (TomlReader& entry : file.get_tables("archives")) {
    const bool is_directory = entry.has_key("directory");
    if (is_directory == entry.has_key("url")) entry.throw_key_error("url", "give either it or directory");
    const auto timeout_seconds = static_cast<unsigned>(
        entry.get_integer("timeout_seconds", 1, max_timeout_seconds, default_timeout_seconds));
    auto archive = is_directory ? read_directory_archive(entry, base_directory, options, allow_local_archives)
                                : make_bucket_guard(read_s3_archive(entry, base_directory, timeout_seconds),
                                                    allow_local_archives);
    entry.reject_unknown_keys();
    for (const auto& earlier : history.archives) {
      if (is_inside(archive->get_location(), earlier->get_location()) ||
          is_inside(earlier->get_location(), archive->get_location())) {
        entry.throw_key_error(is_directory ? "directory" : "url",
                              fmt::format("is not independent of the archive {}", earlier->get_location()));
      }
    }
    history.archives.push_back(
        make_timeout_archive(std::move(archive), std::chrono::seconds(timeout_seconds)));
  }
}

void adopt_configured_archive(const ReplicaOptions& options, const std::string& location) {
  const auto& archives = options.history.archives;
  const std::filesystem::path path = location.find("://") == std::string::npos
                                         ? resolve_archive_path(location)
                                         : std::filesystem::path(location);
  std::vector<std::string> locations;
  for (const auto& archive : archives) {
    if (std::filesystem::path(locations.emplace_back(archive->get_location())) / "" != path / "") continue;
    std::random_device random_device;
    ArchiveRegistry registry(
        get_posix_file_system(), options.signer_directory,
        std::make_shared<const ConfigurationHistory>(
            options.configuration_history.value_or(ConfigurationHistory(options.genesis))),
        options.id, archives, 1, std::uniform_int_distribution<uint64_t>()(random_device));
    const std::string failure = describe_failure(
        [&] { registry.adopt_archive(*archive, !read_uploaded_ranges(options.data_directory).empty()); });
    if (!failure.empty()) throw_error(ErrorCode::unavailable, "archive {}: {}", location, failure);
    return;
  }
  throw_error(ErrorCode::invalid_argument, "{} is not among the configured archives [{}]", location,
              fmt::join(locations, ", "));
}

}  // namespace lemark
