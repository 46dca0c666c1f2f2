lemark_add_library(common fmt::fmt Threads::Threads PkgConfig::Sodium absl::strings absl::time
                   tomlplusplus::tomlplusplus)
