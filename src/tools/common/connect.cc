#include "tools/common/connect.h"

namespace lemark {

std::unique_ptr<Client> connect_client(const ConnectionOptions& options, std::string_view default_party) {
  auto context = std::make_shared<ClientContext>(load_history(options));
  const Identity identity = load_identity(options, default_party);
  return std::make_unique<Client>(std::move(context), identity.name, identity.key,
                                  ClientOptions{.timeout = options.get_timeout()});
}

}  // namespace lemark
