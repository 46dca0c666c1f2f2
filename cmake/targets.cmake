# Adds every child of `directory` that has a CMakeLists.txt.
function(lemark_add_subdirectories directory)
  cmake_path(ABSOLUTE_PATH directory)
  file(GLOB list_files CONFIGURE_DEPENDS ${directory}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH child_directory)
    add_subdirectory(${child_directory})
  endforeach()
endfunction()

# Builds the current directory's sources as lemark_<name>. Further arguments are its dependencies.
function(lemark_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_library(lemark_${name} STATIC ${sources})
  target_include_directories(lemark_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(lemark_${name} PUBLIC ${ARGN})
endfunction()

# Builds the current directory's sources as the GoogleTest program <name>_test. Further arguments are its
# dependencies, its ENVIRONMENT, and the SHARD_COUNT of CTest tests that share its cases.
function(lemark_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" SHARD_COUNT ENVIRONMENT)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  if(NOT test_SHARD_COUNT)
    set(test_SHARD_COUNT 1)
  endif()
  math(EXPR last_index "${test_SHARD_COUNT} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}.${index} COMMAND ${name}_test)
    set_property(TEST ${name}.${index} PROPERTY ENVIRONMENT ${test_ENVIRONMENT} GTEST_SHARD_INDEX=${index}
                                                GTEST_TOTAL_SHARDS=${test_SHARD_COUNT})
  endforeach()
endfunction()

# Batches and frames are allocated on one thread and freed on another, which serialises on glibc's arena locks.
function(lemark_use_jemalloc target)
  if(NOT LEMARK_SANITIZERS)
    pkg_check_modules(Jemalloc REQUIRED IMPORTED_TARGET jemalloc)
    target_link_libraries(${target} PRIVATE PkgConfig::Jemalloc)
  endif()
endfunction()
