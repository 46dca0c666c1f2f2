#pragma once

// Ed25519 verification with a table per public key (journal/signature-tables.md). It accepts exactly what
// libsodium's crypto_sign_verify_detached accepts. For a key A and a signature (R, S) of M, that is:
//   1. A is the canonical encoding of a point that does not have small order.
//   2. S is below the order L of the base point B.
//   3. R is the canonical encoding of S B - h A, where h = SHA-512(R, A, M) mod L.
//   4. That point does not have small order.

#include "common/huge_pages.h"
#include "crypto/ed25519_point.h"
#include "crypto/signature.h"

namespace lemark::ed25519 {

// A large table has 396 KB and needs 56 additions per signature. A small one has 55 KB and needs 88.
enum class TableSize : uint8_t { large, small };

// The multiples of a public key. Immutable.
struct KeyTable {
  PublicKey public_key;
  TableSize size = TableSize::large;
  HugePageVector<TableEntry> entries;
};

// Returns null if `public_key` breaks rule 1.
std::shared_ptr<const KeyTable> build_key_table(const PublicKey& public_key,
                                                TableSize size = TableSize::large);

// A CPU that supports a backend also supports the earlier ones.
enum class Backend { scalar, avx2, ifma };
// The fastest that this CPU supports.
Backend detect_backend();

struct TableCheck {
  const KeyTable* table = nullptr;
  ByteView message;
  const Signature* signature = nullptr;
  bool is_valid = false;  // The output, which does not depend on the other checks.
};

// Thread-safe. The first call builds the base point's table.
void check_with_tables(std::span<TableCheck> checks, Backend backend = detect_backend());

}  // namespace lemark::ed25519
