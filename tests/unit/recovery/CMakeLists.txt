# The simulator has one thread.
if(LEMARK_SANITIZERS STREQUAL "thread")
  return()
endif()

lemark_add_test(recovery lemark_simulation_recovery SHARD_COUNT 3)
