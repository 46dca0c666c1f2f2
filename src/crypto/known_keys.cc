#include "crypto/known_keys.h"

#include "common/named_thread.h"
#include "crypto/key_table_cache.h"

namespace lemark {
namespace {

// The most used keys get large tables, at most 51 MB. The others get small ones, at most 226 MB.
constexpr size_t max_large_table_count = 128;
constexpr size_t max_small_table_count = 4096;

// A large table takes 2 ms, and those of all voters become due at the same certificate.
void run_in_background(const KeyTableCache::Task& task) {
  start_named_thread("key-table", ThreadClass::background, task).detach();
}

// In the order of lookup.
const std::array<KeyTableCache*, 2>& get_table_caches() {
  // Never freed, because other threads may verify while the process exits.
  static const std::array caches = {
      new KeyTableCache(max_large_table_count, ed25519::TableSize::large, run_in_background),
      new KeyTableCache(max_small_table_count, ed25519::TableSize::small, run_in_background)};
  return caches;
}

}  // namespace

void register_known_key(const PublicKey& public_key, KeyUsage usage) {
  for (KeyTableCache* cache : get_table_caches()) cache->register_key(public_key, usage);
}

void check_signatures(std::span<SignatureCheck> checks) {
  std::vector<KeyTableCache::SharedTable> tables(checks.size());
  for (KeyTableCache* cache : get_table_caches()) cache->find_tables(checks, tables);
  std::vector<ed25519::TableCheck> table_checks;
  table_checks.reserve(checks.size());
  for (size_t index = 0; index < checks.size(); ++index) {
    if (!tables[index]) continue;
    table_checks.push_back({tables[index].get(), checks[index].message, checks[index].signature});
  }
  ed25519::check_with_tables(table_checks);

  auto table_check = table_checks.begin();
  for (size_t index = 0; index < checks.size(); ++index) {
    SignatureCheck& check = checks[index];
    // libsodium also confirms each refusal, so that a bit flip in a table cannot incriminate a correct
    // signer.
    check.is_valid = (tables[index] && (table_check++)->is_valid) ||
                     is_signature_valid(*check.public_key, check.message, *check.signature);
  }
}

}  // namespace lemark
