if(NOT LEMARK_BUILD_TESTS)
  return()
endif()

add_executable(lemark-sim main.cc)
target_link_libraries(lemark-sim PRIVATE lemark_simulation_recovery CLI11::CLI11)
