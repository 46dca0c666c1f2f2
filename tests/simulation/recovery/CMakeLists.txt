# Apart from lemark_simulation, because it links the production audit and salvage.
lemark_add_library(simulation_recovery lemark_simulation lemark_tools_recovery)

if(NOT LEMARK_SANITIZERS)
  add_test(NAME recovery_seeds COMMAND lemark-sim --disasters --count 150 --jobs 2)
  set_tests_properties(recovery_seeds PROPERTIES PROCESSORS 2)
elseif(NOT LEMARK_SANITIZERS STREQUAL "thread")
  add_test(NAME recovery_seeds COMMAND lemark-sim --disasters --count 10 --jobs 2)
endif()
