#include "tools/common/connect.h"

#include "common/text.h"
#include "presentation/formats.h"
#include "tools/common/commit_index_file.h"
#include "tools/common/history_cache.h"

namespace lemark {
namespace {

// A read-only home directory must not prevent a payment, so the failure is only a warning.
std::shared_ptr<std::atomic<LogIndex>> open_commit_index(const ConnectionOptions& options,
                                                         const ConfigurationHistory& history) {
  try {
    return map_commit_index_file(get_state_directory(options), history);
  } catch (const Error& error) {
    fmt::print(stderr, "warning: the newest receipted index is not shared with other commands: {}\n",
               error.what());
    return std::make_shared<std::atomic<LogIndex>>(0);
  }
}

// A shorter history takes less time to verify than a token may take to sign its cache.
constexpr uint64_t min_cached_history_bytes = uint64_t{1} << 20;

std::shared_ptr<ClientContext> create_context(const ConnectionOptions& options,
                                              const ConfigurationHistory& history,
                                              ClientContext::FileVersion loaded_version = {}) {
  auto context = std::make_shared<ClientContext>(history, 1, open_commit_index(options, history));
  context->follow_history_file(get_history_path(options), std::bind_front(open_commit_index, options),
                               loaded_version);
  return context;
}

// Reads only the files that have changed since `cache` was saved, and verifies only their new links.
std::shared_ptr<ClientContext> create_cached_context(const ConnectionOptions& options,
                                                     const HistoryCache& cache,
                                                     const std::filesystem::path& fetched_links_path) {
  const std::filesystem::path history_path = get_history_path(options);
  const auto version = ClientContext::read_file_version(history_path);
  const HistoryCache::Sources sources{read_file_stamp(history_path), read_file_stamp(fetched_links_path)};
  const HistoryCache::Sources& cached_sources = cache.get_sources();
  const bool has_same_history = sources.history_file && sources.history_file == cached_sources.history_file;
  const bool has_same_links = has_same_history && sources.fetched_links_file &&
                              sources.fetched_links_file == cached_sources.fetched_links_file;
  const auto load_history = [&] {
    if (has_same_history) return cache.get_history();
    return version ? reload_history_file(cache.get_history(), history_path)
                   : load_optional_history(cache.get_history().get_genesis(), history_path);
  };
  auto context = create_context(options, load_history(), version.value_or(ClientContext::FileVersion{}));
  context->cache_configurations(fetched_links_path, has_same_links);
  const auto history = context->get_configurations();
  // No link is much longer than the latest.
  if (const uint64_t number = history->get_latest().number;
      !has_same_links && number * history->get_link(number).size() >= min_cached_history_bytes)
    describe_failure([&] { cache.save_history(*history, sources); });
  return context;
}

std::shared_ptr<ClientContext> load_context(const ConnectionOptions& options, Configuration genesis,
                                            const Identity& identity) {
  std::filesystem::path state_directory;
  // open_commit_index reports a missing state directory.
  describe_failure([&] { state_directory = get_state_directory(options); });
  if (state_directory.empty() || genesis.expects_drill)
    return create_context(options, load_optional_history(std::move(genesis), get_history_path(options)));
  const std::string ledger_name = to_hex(compute_configuration_digest(genesis));
  const std::string party_digest = to_hex(compute_sha256({to_byte_view(identity.name)})).substr(0, 16);
  const HistoryCache cache(state_directory / fmt::format("{}.{}.verified", ledger_name, party_digest),
                           genesis, identity.key);
  return create_cached_context(options, cache, state_directory / (ledger_name + ".history"));
}

}  // namespace

std::unique_ptr<Client> connect_client(const ConnectionOptions& options, std::string_view default_party) {
  Configuration genesis = load_client_genesis(options);
  const Identity identity = load_identity(options, default_party);
  auto context = load_context(options, std::move(genesis), identity);
  return std::make_unique<Client>(std::move(context), identity.name, identity.key,
                                  ClientOptions{.timeout = options.get_timeout()});
}

std::unique_ptr<Client> connect_member(const ConnectionOptions& options, const std::string& member) {
  if (member.empty() && options.party.empty() && options.config_path.empty()) {
    throw_error(ErrorCode::invalid_argument, "--directory requires --member");
  }
  auto client = connect_client(options, member);
  const std::string& name = client->get_name();
  if (!member.empty() && name != member) {
    throw_error(ErrorCode::invalid_argument, "--member is {}, but the key is that of {}", member, name);
  }
  if (client->get_context().get_configuration()->find_member(name) == nullptr &&
      client->refresh_configuration()->find_member(name) == nullptr) {
    throw_error(ErrorCode::invalid_argument, "{} is not a member of the ledger", name);
  }
  return client;
}

uint8_t fetch_minor_digits(Client& client, std::string_view currency) {
  auto configuration = client.get_context().get_configuration();
  if (configuration->find_currency(currency) == nullptr) configuration = client.refresh_configuration();
  return get_minor_digits(*configuration, currency);
}

}  // namespace lemark
