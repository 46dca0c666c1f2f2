# A separate program, because lemark-fuzz links the simulator, which replaces libsodium's Ed25519.
add_library(lemark_signature_target OBJECT signature_target.cc)
target_include_directories(lemark_signature_target PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(lemark_signature_target PUBLIC lemark_crypto)

if(LEMARK_SANITIZERS MATCHES "fuzzer")
  add_executable(lemark-fuzz-signature)
  target_link_libraries(lemark-fuzz-signature PRIVATE lemark_signature_target)
  target_link_options(lemark-fuzz-signature PRIVATE -fsanitize=fuzzer)
endif()
