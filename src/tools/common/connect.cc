#include "tools/common/connect.h"

#include "common/text.h"
#include "presentation/formats.h"
#include "tools/common/commit_index_file.h"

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

}  // namespace

std::unique_ptr<Client> connect_client(const ConnectionOptions& options, std::string_view default_party) {
  const ConfigurationHistory history = load_configurations(options);
  const Identity identity = load_identity(options, default_party);
  auto context = std::make_shared<ClientContext>(history, 1, open_commit_index(options, history));
  context->follow_history_file(get_history_path(options), std::bind_front(open_commit_index, options));
  // open_commit_index has reported a missing state directory.
  describe_failure([&] {
    const Digest digest = compute_configuration_digest(history.get_genesis());
    if (!history.is_drill())
      context->cache_configurations(get_state_directory(options) / (to_hex(digest) + ".history"));
  });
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
