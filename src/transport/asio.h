#pragma once

// Boost 1.74's Asio uses std::exchange without including <utility>, so the order matters.
// clang-format off
#include <utility>
#include <boost/asio.hpp>
// clang-format on

#include <string>

#include "transport/socket_address.h"

namespace lemark {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using SocketError = boost::system::error_code;

// Waits for the name server. Throws boost::system::system_error.
Tcp::resolver::results_type resolve_address(const SocketAddress& address);

// Listens on the first IP address of `address` (host:port) that this machine has. Throws Error(io_failure)
// that names the address and the cause.
Tcp::acceptor create_acceptor(asio::io_context& context, const std::string& address);

}  // namespace lemark
