lemark_add_library(bad_replica lemark_replica)
target_include_directories(lemark_bad_replica PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(lemark_bad_replica PRIVATE -fno-access-control)

# A program with a bad replica links this target directly.
lemark_add_mutants(lemark_adversary_hooks hooks.toml lemark_bad_replica)
target_compile_options(lemark_adversary_hooks PRIVATE -fno-access-control -include adversary/bad_replica/hooks.h)
