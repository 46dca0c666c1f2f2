#include "transport/asio.h"

#include "common/error.h"

namespace lemark {

Tcp::resolver::results_type resolve_address(const SocketAddress& address) {
  asio::io_context context;
  return Tcp::resolver(context).resolve(address.host, std::to_string(address.port), {});
}

Tcp::acceptor create_acceptor(asio::io_context& context, const std::string& address) {
  const auto is_local = [&context](const Tcp::endpoint& endpoint) {
    Tcp::socket socket(context);
    SocketError error;
    return !socket.open(endpoint.protocol(), error) && !socket.bind({endpoint.address(), 0}, error);
  };
  try {
    const auto endpoints = resolve_address(parse_socket_address(address));
    const auto local = std::find_if(endpoints.begin(), endpoints.end(), is_local);
    return {context, (local != endpoints.end() ? local : endpoints.begin())->endpoint()};
  } catch (const boost::system::system_error& error) {
    throw_error(ErrorCode::io_failure, "cannot listen on {}: {}", address, error.code().message());
  }
}

}  // namespace lemark
