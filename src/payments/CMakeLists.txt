find_package(LibXml2 REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)
lemark_add_library(payments lemark_payload lemark_ledger lemark_io absl::strings absl::time absl::flat_hash_map
                   PkgConfig::Xxhash LibXml2::LibXml2 ${CSV_LIBRARY})
