// Forwards IPv4 packets between inherited TUN devices, one per site, after a delay. The third byte of a
// destination address is the index of its site.
// Usage, with one argument per site: delay-router "DESCRIPTOR MICROSECONDS_TO_SITE_0
// MICROSECONDS_TO_SITE_1"...

#include <poll.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <map>
#include <sstream>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

constexpr ssize_t ipv4_header_bytes = 20;
constexpr size_t site_index_offset = 18;

struct Site {
  int descriptor = -1;
  std::vector<std::chrono::microseconds> delays;  // By destination.
};

[[noreturn]] void forward_packets(const Site& source, const std::vector<Site>& sites) {
  std::multimap<Clock::time_point, std::vector<uint8_t>> packets;
  std::array<uint8_t, 65'536> buffer{};
  for (;;) {
    const Clock::time_point now = Clock::now();
    for (; !packets.empty() && packets.begin()->first <= now; packets.erase(packets.begin())) {
      const std::vector<uint8_t>& packet = packets.begin()->second;
      if (write(sites[packet[site_index_offset]].descriptor, packet.data(), packet.size()) < 0) {
        std::perror("delay-router dropped a packet");
      }
    }
    const std::chrono::nanoseconds wait =
        packets.empty() ? std::chrono::seconds(1) : packets.begin()->first - now;
    const timespec timeout{wait / std::chrono::seconds(1), (wait % std::chrono::seconds(1)).count()};
    pollfd request{source.descriptor, POLLIN, 0};
    if (ppoll(&request, 1, &timeout, nullptr) <= 0) continue;
    const ssize_t size = read(source.descriptor, buffer.data(), buffer.size());
    if (size < ipv4_header_bytes || buffer[0] >> 4 != 4 || buffer[site_index_offset] >= sites.size())
      continue;
    packets.emplace(Clock::now() + source.delays.at(buffer[site_index_offset]),
                    std::vector(buffer.begin(), buffer.begin() + size));
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  std::vector<Site> sites;
  for (int index = 1; index < argument_count; ++index) {
    std::istringstream fields(arguments[index]);
    Site& site = sites.emplace_back();
    fields >> site.descriptor;
    for (int64_t microseconds = 0; fields >> microseconds;) site.delays.emplace_back(microseconds);
  }
  std::vector<std::jthread> threads;
  threads.reserve(sites.size());
  for (const Site& site : sites) threads.emplace_back([&] { forward_packets(site, sites); });
}
