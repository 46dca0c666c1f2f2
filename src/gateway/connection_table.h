#pragma once

#include <boost/asio/ip/address.hpp>
#include <functional>
#include <map>
#include <mutex>
#include <set>

namespace lemark {

// Bounds a server's connections. Those that have not presented the token have their own limit, and displace
// only one another. Thread-safe.
class ConnectionTable {
 public:
  using Address = boost::asio::ip::address;
  using ConnectionId = std::pair<Address, uint64_t>;

  // The limits leave a quarter of the process's file descriptors for other uses.
  ConnectionTable();

  // `close_connection` evicts the connection. It runs under the table's lock, on any thread.
  ConnectionId add_connection(const Address& peer, std::function<void()> close_connection);
  // Exempts the connection from eviction. Returns false if too many others are exempt. The last eighth of
  // the limit is only for connections that `may_submit`.
  bool authenticate_connection(const ConnectionId& id, bool may_submit);
  void remove_connection(const ConnectionId& id);

 private:
  void erase_anonymous_connection(const ConnectionId& id);

  size_t max_anonymous_count_ = 1024;
  size_t max_authenticated_count_ = 4096;
  std::mutex mutex_;
  uint64_t next_number_ = 0;
  std::map<Address, std::map<uint64_t, std::function<void()>>> anonymous_connections_;
  size_t anonymous_count_ = 0;
  std::set<ConnectionId> authenticated_connections_;
};

}  // namespace lemark
