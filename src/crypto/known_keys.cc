#include "crypto/known_keys.h"

#include "common/named_thread.h"
#include "crypto/key_table_cache.h"

namespace lemark {
namespace {

// A table has 396 KB, so the tables take at most 101 MB.
constexpr size_t max_table_count = 256;

// A table takes 2 ms, and those of all voters become due at the same certificate.
void run_in_background(const KeyTableCache::Task& task) {
  start_named_thread("key-table", ThreadClass::background, task).detach();
}

KeyTableCache& get_table_cache() {
  // Never freed, because other threads may verify while the process exits.
  static auto& cache = *new KeyTableCache(max_table_count, run_in_background);
  return cache;
}

}  // namespace

void register_known_key(const PublicKey& public_key, KeyUsage usage) {
  get_table_cache().register_key(public_key, usage);
}

void check_signatures(std::span<SignatureCheck> checks) {
  const std::vector<KeyTableCache::SharedTable> tables = get_table_cache().find_tables(checks);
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
