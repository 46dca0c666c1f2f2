# Every preset compiles the targets, and the `fuzz` preset links them with libFuzzer.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(lemark_fuzz_targets OBJECT ${sources})
target_link_libraries(lemark_fuzz_targets PUBLIC lemark_simulation lemark_tls)

if(LEMARK_SANITIZERS MATCHES "fuzzer")
  add_executable(lemark-fuzz)
  target_link_libraries(lemark-fuzz PRIVATE lemark_fuzz_targets)
  target_link_options(lemark-fuzz PRIVATE -fsanitize=fuzzer)
endif()

add_subdirectory(signatures)
