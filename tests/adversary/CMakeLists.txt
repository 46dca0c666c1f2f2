include(${PROJECT_SOURCE_DIR}/cmake/mutants.cmake)

add_subdirectory(bad_replica)

# The simulator has one thread.
if(LEMARK_SANITIZERS STREQUAL "thread")
  return()
endif()

lemark_add_mutants(lemark_check_mutants attacks.toml lemark_replica)
lemark_add_test(adversary lemark_check_mutants lemark_bad_replica lemark_simulation tomlplusplus::tomlplusplus)
target_compile_definitions(adversary_test PRIVATE LEMARK_ATTACK_TABLE="${CMAKE_CURRENT_SOURCE_DIR}/attacks.toml")
if(LEMARK_SANITIZERS)
  # The whole program takes minutes under a sanitizer, so this runs the attacks with the most varied input.
  set_tests_properties(adversary PROPERTIES ENVIRONMENT "GTEST_FILTER=*RandomRole*;LEMARK_SEED_COUNT=2")
endif()
