lemark_add_library(io lemark_common PkgConfig::Xxhash)
# The fuzzers replace its function.
set_source_files_properties(checksum.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
