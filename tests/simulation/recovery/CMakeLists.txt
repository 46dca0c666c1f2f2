# Apart from lemark_simulation, because it links the production audit and salvage.
lemark_add_library(simulation_recovery lemark_simulation lemark_recovery lemark_client)

if(NOT LEMARK_SANITIZERS)
  add_test(NAME recovery_seeds COMMAND lemark-sim --disasters --count 150 --jobs 4)
  set_tests_properties(recovery_seeds PROPERTIES PROCESSORS 4)
  # These failed in release 1.2.0 (journal/recovery-epochs.md).
  foreach(seed 3203 3547)
    add_test(NAME recovery_seed_${seed} COMMAND lemark-sim --disasters --seed ${seed})
  endforeach()
elseif(NOT LEMARK_SANITIZERS STREQUAL "thread")
  add_test(NAME recovery_seeds COMMAND lemark-sim --disasters --count 10 --jobs 2)
endif()
