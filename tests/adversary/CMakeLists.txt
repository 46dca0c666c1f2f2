include(${PROJECT_SOURCE_DIR}/cmake/mutants.cmake)

add_subdirectory(bad_replica)

# The simulator has one thread.
if(LEMARK_SANITIZERS STREQUAL "thread")
  return()
endif()

lemark_add_mutants(lemark_check_mutants "attacks.toml;bad_replica/hooks.toml" lemark_bad_replica)
target_compile_options(lemark_check_mutants PRIVATE $<TARGET_PROPERTY:lemark_adversary_hooks,COMPILE_OPTIONS>)
if(LEMARK_SANITIZERS)
  # The whole program takes minutes under a sanitizer, so this runs the attacks with the most varied input.
  set(environment GTEST_FILTER=*RandomRole* LEMARK_SEED_COUNT=2)
endif()
lemark_add_test(adversary lemark_check_mutants lemark_simulation tomlplusplus::tomlplusplus SHARD_COUNT 8
                ENVIRONMENT ${environment})
target_compile_definitions(adversary_test PRIVATE LEMARK_ATTACK_TABLE="${CMAKE_CURRENT_SOURCE_DIR}/attacks.toml")

# lemark and lemarkd with the mutants of process_checks.toml, for scripts/test_removed_checks.py.
get_target_property(program_libraries lemark LINK_LIBRARIES)
list(FILTER program_libraries INCLUDE REGEX ^lemark_)
lemark_add_mutants(lemark_process_mutants process_checks.toml lemark_server ${program_libraries})
set_target_properties(lemark_process_mutants PROPERTIES EXCLUDE_FROM_ALL ON)
set(mutant_directory ${PROJECT_BINARY_DIR}/mutant-bin)
add_custom_target(mutant_programs COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:lemark-adversary> ${mutant_directory})
foreach(program lemark lemarkd)
  add_executable(${program}-mutant EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/apps/${program}/main.cc)
  target_compile_definitions(${program}-mutant PRIVATE $<TARGET_PROPERTY:${program},COMPILE_DEFINITIONS>)
  target_link_libraries(${program}-mutant PRIVATE lemark_process_mutants lemark_server ${program_libraries})
  set_target_properties(${program}-mutant PROPERTIES OUTPUT_NAME ${program} RUNTIME_OUTPUT_DIRECTORY ${mutant_directory})
  add_dependencies(mutant_programs ${program}-mutant)
endforeach()
