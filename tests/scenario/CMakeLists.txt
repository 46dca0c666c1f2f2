# An object library, because each scenario registers itself from a static initializer.
file(GLOB script_sources CONFIGURE_DEPENDS scripts/*.cc)
add_library(lemark_scenarios OBJECT ${script_sources})
target_link_libraries(lemark_scenarios PUBLIC lemark_simulation)

# The simulator has one thread.
if(LEMARK_SANITIZERS STREQUAL "thread")
  return()
endif()

if(LEMARK_SANITIZERS)
  lemark_add_test(scenario lemark_scenarios SHARD_COUNT 16 ENVIRONMENT "GTEST_FILTER=-*long*tail*:*every_burst")
  target_compile_definitions(scenario_test PRIVATE LEMARK_MAX_SEED_COUNT=2)
else()
  lemark_add_test(scenario lemark_scenarios SHARD_COUNT 10)
  target_compile_definitions(scenario_test PRIVATE LEMARK_MAX_SEED_COUNT=UINT64_MAX)
endif()
