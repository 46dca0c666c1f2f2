# Every preset compiles the targets, and the `fuzz` preset links them with libFuzzer.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
# Linking lemark_gateway would add the client and the payment files to the fuzz build.
add_library(lemark_fuzz_targets OBJECT ${sources} ${PROJECT_SOURCE_DIR}/src/gateway/token_file.cc)
target_link_libraries(lemark_fuzz_targets PUBLIC lemark_simulation absl::strings spdlog::spdlog)

if(LEMARK_SANITIZERS MATCHES "fuzzer")
  add_executable(lemark-fuzz)
  target_link_libraries(lemark-fuzz PRIVATE lemark_fuzz_targets)
  target_link_options(lemark-fuzz PRIVATE -fsanitize=fuzzer)
endif()

add_subdirectory(signatures)
