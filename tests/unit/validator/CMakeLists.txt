# The simulator has one thread.
if(LEMARK_SANITIZERS STREQUAL "thread")
  return()
endif()

lemark_add_test(validator lemark_simulation lemark_live_validator SHARD_COUNT 3)
