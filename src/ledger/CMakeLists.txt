lemark_add_library(ledger lemark_wire PkgConfig::Xxhash absl::btree absl::flat_hash_map
                   absl::inlined_vector)
target_compile_definitions(lemark_ledger PRIVATE XXH_INLINE_ALL)
