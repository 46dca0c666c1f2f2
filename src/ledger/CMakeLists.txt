lemark_add_library(ledger lemark_wire PkgConfig::Xxhash)
