#include "unit/transport/mock_name_server.h"

#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <map>
#include <memory>
#include <mutex>

namespace lemark {
namespace {

struct NameRecord {
  std::vector<std::string> ip_addresses;
  bool is_blocked = false;
};

struct NameTable {
  std::mutex mutex;
  std::map<std::string, NameRecord> records;
};

// Never destroyed, because lookup threads can outlive main.
NameTable& get_name_table() {
  static auto& table = *std::make_unique<NameTable>().release();  // NOLINT(*-non-const-global-variables)
  return table;
}

void set_record(const std::string& name, NameRecord record) {
  const std::scoped_lock lock(get_name_table().mutex);
  get_name_table().records[name] = std::move(record);
}

NameRecord get_record(const std::string& name) {
  const std::scoped_lock lock(get_name_table().mutex);
  return get_name_table().records.try_emplace(name, NameRecord{{name}}).first->second;
}

}  // namespace

void set_mock_addresses(const std::string& name, const std::vector<std::string>& ip_addresses) {
  set_record(name, {ip_addresses});
}

void block_mock_lookups(const std::string& name) { set_record(name, {.is_blocked = true}); }

}  // namespace lemark

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** results) {
  const auto parse_address = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if ((hints->ai_flags & AI_NUMERICHOST) != 0) return parse_address(name, service, hints, results);
  const lemark::NameRecord record = lemark::get_record(name);
  if (record.is_blocked) pause();
  addrinfo numeric_hints = *hints;
  numeric_hints.ai_flags = AI_NUMERICHOST;
  int status = EAI_NONAME;
  for (const std::string& ip_address : record.ip_addresses) {
    status = parse_address(ip_address.c_str(), service, &numeric_hints, results);
    if (status == 0) results = &(*results)->ai_next;
  }
  return status;
}
