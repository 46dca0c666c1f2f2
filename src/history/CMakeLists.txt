lemark_add_library(history lemark_storage lemark_archive PkgConfig::Sodium)
