cmake_minimum_required(VERSION 3.25)
project(lemark VERSION 1.4.0 LANGUAGES C CXX)

option(LEMARK_BUILD_TESTS "Build the tests, test programs and benchmarks" ON)
option(CMAKE_UNITY_BUILD "Compile several sources of a module at once, which takes a third of the time" ON)
set(LEMARK_SANITIZERS "" CACHE STRING "Value of -fsanitize, or empty for none")

include(cmake/compiler_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# All that clang-tidy needs.
add_custom_target(generated_headers)

add_subdirectory(proto)
lemark_add_subdirectories(src)
lemark_add_subdirectories(apps)
add_subdirectory(packaging)

if(LEMARK_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  lemark_add_subdirectories(tests)
  lemark_add_subdirectories(benchmarks)
endif()
