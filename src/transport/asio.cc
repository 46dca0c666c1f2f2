#include "transport/asio.h"

#include "common/error.h"
#include "transport/socket_address.h"

namespace lemark {

Tcp::acceptor create_acceptor(asio::io_context& context, const std::string& address) {
  const SocketAddress parsed = parse_socket_address(address);
  try {
    const auto endpoints = Tcp::resolver(context).resolve(parsed.host, std::to_string(parsed.port), {});
    return {context, endpoints.begin()->endpoint()};
  } catch (const boost::system::system_error& error) {
    throw_error(ErrorCode::io_failure, "cannot listen on {}: {}", address, error.code().message());
  }
}

}  // namespace lemark
