lemark_add_test(bench lemark_tools_bench lemark_testing PkgConfig::Zstd)
