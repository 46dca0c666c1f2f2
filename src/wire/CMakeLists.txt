lemark_add_library(wire lemark_receipt PkgConfig::Zstd)
