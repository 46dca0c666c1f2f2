lemark_add_library(crypto lemark_common OpenSSL::Crypto PkgConfig::Sodium)
