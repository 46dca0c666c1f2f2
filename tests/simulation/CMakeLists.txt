lemark_add_library(simulation lemark_replica lemark_validator lemark_execution_model lemark_testing
                   nlohmann_json::nlohmann_json PkgConfig::Xxhash)

# Only libraries refer to these definitions, so the linker would not take them from an archive.
add_library(lemark_fast_crypto OBJECT fast_crypto/cached_key_parser.cc fast_crypto/fast_signature.cc)
target_link_libraries(lemark_fast_crypto PRIVATE lemark_crypto)
target_include_directories(lemark_fast_crypto PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_sources(lemark_simulation INTERFACE $<TARGET_OBJECTS:lemark_fast_crypto>)
target_link_options(lemark_simulation INTERFACE LINKER:--wrap=PEM_read_bio_PrivateKey)

if(NOT LEMARK_SANITIZERS)
  add_test(NAME simulation_seeds COMMAND lemark-sim --count 1000 --jobs 4 --require-coverage)
  add_test(NAME stream_seeds COMMAND lemark-sim --streams --seed 1001 --count 600 --jobs 4)
  add_test(NAME condition_seeds COMMAND lemark-sim --conditions --seed 2001 --count 430 --jobs 4)
  add_test(NAME outage_seeds COMMAND lemark-sim --outages --count 100 --jobs 4)
  add_test(NAME queue_seeds COMMAND lemark-sim --queues --seed 3001 --count 80 --jobs 4)
  add_test(NAME nonce_order_seed COMMAND lemark-sim --seed 15086 --count 1)
  set_tests_properties(simulation_seeds stream_seeds condition_seeds outage_seeds queue_seeds PROPERTIES PROCESSORS 4)
elseif(NOT LEMARK_SANITIZERS STREQUAL "thread")
  add_test(NAME simulation_seeds COMMAND lemark-sim --count 60 --jobs 2)
endif()

add_subdirectory(recovery)
