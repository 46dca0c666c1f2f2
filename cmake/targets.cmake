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

# Builds the current directory's sources as the GoogleTest program <name>_test.
function(lemark_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  add_test(NAME ${name} COMMAND ${name}_test)
endfunction()

# Batches and frames are allocated on one thread and freed on another, which serialises on glibc's arena locks.
function(lemark_use_jemalloc target)
  if(NOT LEMARK_SANITIZERS)
    pkg_check_modules(Jemalloc REQUIRED IMPORTED_TARGET jemalloc)
    target_link_libraries(${target} PRIVATE PkgConfig::Jemalloc)
  endif()
endfunction()
