# Sanitizers would only check the deliberate bugs.
if(LEMARK_SANITIZERS)
  return()
endif()

include(${PROJECT_SOURCE_DIR}/cmake/mutants.cmake)

lemark_add_mutants(lemark_protocol_mutants protocol_mutants.toml lemark_replica)
lemark_add_test(protocol_mutant lemark_protocol_mutants lemark_scenarios tomlplusplus::tomlplusplus)
target_compile_definitions(protocol_mutant_test
                           PRIVATE LEMARK_MUTANT_TABLE="${CMAKE_CURRENT_SOURCE_DIR}/protocol_mutants.toml")

# lemark-sim with the mutant that LEMARK_MUTANT names, to measure how many seeds a bug takes to find.
add_executable(lemark-mutant-sim EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/apps/lemark-sim/main.cc)
target_link_libraries(lemark-mutant-sim PRIVATE lemark_protocol_mutants lemark_simulation_recovery CLI11::CLI11)

lemark_add_mutants(lemark_response_mutants response_mutants.toml lemark_server)
add_executable(lemarkd-response-mutant ${PROJECT_SOURCE_DIR}/apps/lemarkd/main.cc)
target_compile_definitions(lemarkd-response-mutant PRIVATE $<TARGET_PROPERTY:lemarkd,COMPILE_DEFINITIONS>)
target_link_libraries(lemarkd-response-mutant PRIVATE lemark_response_mutants lemark_server CLI11::CLI11)

add_subdirectory(execution)
