lemark_add_library(common fmt::fmt Threads::Threads PkgConfig::Sodium PkgConfig::Zstd absl::strings absl::time
                   tomlplusplus::tomlplusplus)
