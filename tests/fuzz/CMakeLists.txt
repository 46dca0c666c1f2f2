# Every preset compiles the targets, and the `fuzz` preset links them with libFuzzer.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
# Linking lemark_gateway or lemark_payments would add the client to the fuzz build.
set(payment_directory ${PROJECT_SOURCE_DIR}/src/payments)
file(GLOB payment_sources CONFIGURE_DEPENDS ${payment_directory}/csv_*.cc ${payment_directory}/iso20022_*.cc
     ${payment_directory}/xml_*.cc)
foreach(name control_sum field_parsers file_diagnostics instruction_checker member_directory message_summary
        payment_payload payment_reader related_payload text_output)
  list(APPEND payment_sources ${payment_directory}/${name}.cc)
endforeach()
add_library(lemark_fuzz_targets OBJECT ${sources} ${payment_sources} ${PROJECT_SOURCE_DIR}/src/gateway/token_file.cc
            ${PROJECT_SOURCE_DIR}/src/backup/backup_manifest.cc)
target_link_libraries(lemark_fuzz_targets PUBLIC lemark_simulation lemark_payload lemark_rpc absl::strings
                      absl::time PkgConfig::Xxhash absl::flat_hash_map spdlog::spdlog ${CSV_LIBRARY})

if(LEMARK_SANITIZERS MATCHES "fuzzer")
  add_executable(lemark-fuzz)
  target_link_libraries(lemark-fuzz PRIVATE lemark_fuzz_targets)
  target_link_options(lemark-fuzz PRIVATE -fsanitize=fuzzer)
endif()

add_subdirectory(signatures)
