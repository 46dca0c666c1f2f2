if(NOT LEMARK_BUILD_TESTS)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(lemark-adversary ${sources})
target_link_libraries(lemark-adversary PRIVATE lemark_adversary_hooks lemark_server CLI11::CLI11)
