lemark_add_library(io lemark_common PkgConfig::Xxhash)
