#include "startup/directory_identity.h"

#include "common/codec.h"
#include "common/text.h"
#include "history/ledger_match.h"
#include "io/checksum.h"
#include "io/unreadable_blocks.h"
#include "snapshot/snapshot_store.h"
#include "storage/log_file.h"
#include "trace/trace_anchor.h"

namespace lemark {
namespace {

// A build of format version 2 refuses a directory with an unexpected config key, and prints that key.
constexpr std::string_view format_version_separator = " of format version ";
constexpr size_t max_inspected_record_count = 1024;

// The file holds a checksum and these fields.
struct DirectoryIdentity {
  std::string_view get_config_key() const {
    return std::string_view(description).substr(0, description.find(format_version_separator));
  }
  FormatVersion get_format_version() const {
    const size_t offset = get_config_key().size() + format_version_separator.size();
    return offset >= description.size() ? initial_format_version
                                        : parse_decimal("the format version", description.substr(offset));
  }

  uint8_t version = 1;
  std::string description;  // Such as "trace_directory" or "data_directory of format version 3".
  Digest genesis_digest{};
  std::string origin;
  PublicKey public_key{};  // Of the replica that used the directory last.

  static auto tie_fields(auto& self) {
    return std::tie(self.version, self.description, self.genesis_digest, self.origin, self.public_key);
  }
};

// Returns the result of `read_value`, or an empty value if a file is absent or damaged.
template <typename Reader>
std::invoke_result_t<Reader> read_unless_damaged(const Reader& read_value) {
  try {
    return read_value();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) throw;
    return {};
  }
}

std::optional<DirectoryIdentity> read_identity(const std::filesystem::path& directory) {
  return read_unless_damaged([&]() -> std::optional<DirectoryIdentity> {
    const Bytes content = read_file_around_damage(get_posix_file_system(), directory / identity_file_name);
    ByteReader reader(content);
    const auto checksum = reader.read_value<uint64_t>();
    if (checksum != compute_checksum(reader.get_remaining())) return std::nullopt;
    return reader.read_value<DirectoryIdentity>();
  });
}

void write_identity(const std::filesystem::path& directory, const DirectoryIdentity& identity) {
  replace_file(get_posix_file_system(), directory / identity_file_name,
               encode_fields(compute_checksum(encode_fields(identity)), identity));
}

DirectoryIdentity require_identity(const std::filesystem::path& directory) {
  if (auto identity = read_identity(directory)) return std::move(*identity);
  throw_error(ErrorCode::io_failure, "{} is missing or damaged", (directory / identity_file_name).string());
}

// The first frame ends with a checkpoint, whose root covers the genesis leaf.
LedgerMatch match_first_frame(const Configuration& genesis, const Frame& frame) {
  if (frame.header.first_index != 1 || !frame.proposal) return LedgerMatch::unknown;
  MerkleTree tree;
  tree.append_leaf_hash(compute_genesis_leaf_hash(genesis));
  const LeafList leaves = build_frame_leaves(frame);
  for (size_t offset = 0; offset < leaves.size(); ++offset)
    tree.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
  return to_ledger_match(compute_root(tree.get_node_reader(), tree.get_size()) ==
                         frame.proposal->checkpoint.root);
}

LedgerMatch match_log(const ConfigurationHistory& history, const std::filesystem::path& directory) {
  FileSystem& file_system = get_posix_file_system();
  for (const LogIndex segment : list_log_files(file_system, directory)) {
    LogFileReader reader(
        file_system.open_file(directory / format_log_file_name(segment), OpenMode::read_only), segment);
    for (size_t count = 0; count < max_inspected_record_count; ++count) {
      const std::optional<LogRecord> record = reader.read_record();
      if (!record) break;
      const auto* frame = std::get_if<SharedFrame>(&*record);
      const LedgerMatch match = frame != nullptr
                                    ? match_first_frame(history.get_genesis(), **frame)
                                    : match_certificate(history, std::get<CommitCertificate>(*record));
      if (match != LedgerMatch::unknown) return match;
      if (frame == nullptr) return match;  // Later certificates are of unknown configurations too.
    }
  }
  return LedgerMatch::unknown;
}

LedgerMatch match_data_content(const ConfigurationHistory& history, const std::filesystem::path& directory) {
  const LedgerMatch match = read_unless_damaged([&] {
    return to_ledger_match(compute_configuration_digest(
                               read_snapshot_genesis(get_posix_file_system(), directory / "snapshots")) ==
                           compute_configuration_digest(history.get_genesis()));
  });
  return match != LedgerMatch::unknown
             ? match
             : read_unless_damaged([&] { return match_log(history, directory / "log"); });
}

// Returns the header of the newest trace segment in `directory` that has an intact one.
std::optional<TraceFileHeader> find_trace_header(const std::filesystem::path& directory) {
  const std::vector<uint64_t> numbers = read_unless_damaged([&] { return list_trace_files(directory); });
  for (auto number = numbers.rbegin(); number != numbers.rend(); ++number) {
    const auto header = read_unless_damaged([&]() -> std::optional<TraceFileHeader> {
      if (!is_trace_file_started(directory, *number)) return std::nullopt;
      TraceDecoder decoder;
      TraceConsumer consumer;
      decoder.decode_chunk(TraceReader(directory, {*number, 0}).read_chunk(2 * max_trace_record_bytes),
                           consumer);
      return decoder.get_position().offset > 0 ? std::optional(decoder.get_header()) : std::nullopt;
    });
    if (header) return header;
  }
  return std::nullopt;
}

[[noreturn]] void refuse_directory(std::string_view config_key, const std::filesystem::path& directory,
                                   std::string_view cause) {
  throw_error(ErrorCode::invalid_argument,
              "{}: {} {}; nothing was changed: check the path, the mounted volume and `genesis`", config_key,
              directory.string(), cause);
}

// Returns the content of the identity file, unless that is absent or damaged.
std::optional<DirectoryIdentity> verify_directory(std::string_view config_key,
                                                  const std::filesystem::path& directory,
                                                  const Configuration& genesis) {
  std::optional<DirectoryIdentity> identity = read_identity(directory);
  if (identity && identity->genesis_digest != compute_configuration_digest(genesis)) {
    refuse_directory(config_key, directory,
                     fmt::format("belongs to another ledger, with origin {} and genesis digest {}",
                                 quote_text(identity->origin), to_hex(identity->genesis_digest)));
  }
  if (identity && identity->get_format_version() > max_format_version) {
    throw_error(ErrorCode::invalid_argument,
                "{}: {} has format version {}, but this build reads up to {}; nothing was changed: install a "
                "later lemarkd",
                config_key, directory.string(), identity->get_format_version(), max_format_version);
  }
  std::string_view actual_key = config_key;
  if (identity) {
    actual_key = identity->get_config_key();
  } else if (std::filesystem::is_symlink(directory / identity_file_name)) {
    actual_key = "signer_directory";  // FormatGuard has replaced its identity.
  } else if (config_key == "data_directory" && find_trace_header(directory)) {
    actual_key = "trace_directory";
  } else if (config_key == "trace_directory" &&
             get_posix_file_system().has_path(directory / "snapshots/pieces")) {
    actual_key = "data_directory";
  }
  if (actual_key != config_key) refuse_directory(config_key, directory, fmt::format("is a {}", actual_key));
  return identity;
}

}  // namespace

void verify_directory_identities(const ServerConfig& config, const PublicKey& public_key) {
  const ReplicaOptions& options = config.replica;
  verify_directory("signer_directory", options.signer_directory, options.genesis);
  if (!verify_directory("data_directory", options.data_directory, options.genesis) &&
      match_data_content(options.configuration_history.value_or(ConfigurationHistory(options.genesis)),
                         options.data_directory) == LedgerMatch::other) {
    refuse_directory("data_directory", options.data_directory, "belongs to another ledger");
  }
  reject_later_snapshot_format(get_posix_file_system(), options.data_directory / "snapshots");
  const auto identity = verify_directory("trace_directory", config.trace_directory, options.genesis);
  if (identity && identity->public_key == public_key) return;
  if (const auto header = find_trace_header(config.trace_directory);
      header && header->public_key != public_key) {
    refuse_directory(
        "trace_directory", config.trace_directory,
        fmt::format("holds the trace of another replica, named {}", format_replica_name(header->replica)));
  }
  if ((!exists(config.trace_directory) || list_trace_files(config.trace_directory).empty()) &&
      load_trace_anchor(get_anchor_path(options.signer_directory))) {
    refuse_directory("trace_directory", config.trace_directory,
                     "has no trace, but signer_directory records one; mount its disk, or remove the files "
                     "`trace-anchor` and `state` there to declare the loss");
  }
}

void write_directory_identities(const ServerConfig& config, const PublicKey& public_key) {
  const ReplicaOptions& options = config.replica;
  for (const auto& [config_key, directory] : {std::pair("signer_directory", options.signer_directory),
                                              std::pair("data_directory", options.data_directory),
                                              std::pair("trace_directory", config.trace_directory)}) {
    const auto stored = read_identity(directory);
    if (stored && stored->public_key == public_key) continue;
    // That link is FormatGuard's.
    if (!stored && directory == options.signer_directory && is_symlink(directory / identity_file_name))
      continue;
    write_identity(directory, {.description = stored ? stored->description : config_key,
                               .genesis_digest = compute_configuration_digest(options.genesis),
                               .origin = options.genesis.origin,
                               .public_key = public_key});
  }
}

FormatVersion read_directory_format_version(const ServerConfig& config) {
  const auto read_version = [](const std::filesystem::path& directory) {
    return read_identity(directory).value_or(DirectoryIdentity{}).get_format_version();
  };
  return std::max(read_version(config.replica.signer_directory), read_version(config.replica.data_directory));
}

void write_directory_format_version(const ServerConfig& config, FormatVersion version) {
  const ReplicaOptions& options = config.replica;
  // The signer directory's own may be a link of FormatGuard.
  DirectoryIdentity identity = require_identity(options.data_directory);
  for (const auto& [config_key, directory] : {std::pair("signer_directory", options.signer_directory),
                                              std::pair("data_directory", options.data_directory)}) {
    if (read_identity(directory).value_or(DirectoryIdentity{}).get_format_version() >= version) continue;
    identity.description = fmt::format("{}{}{}", config_key, format_version_separator, version);
    write_identity(directory, identity);
  }
}

}  // namespace lemark
