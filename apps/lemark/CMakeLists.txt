add_executable(lemark main.cc)
target_compile_definitions(lemark PRIVATE LEMARK_VERSION="${PROJECT_VERSION}")
get_property(command_libraries GLOBAL PROPERTY LEMARK_COMMAND_LIBRARIES)
target_link_libraries(lemark PRIVATE lemark_tools_common ${command_libraries})
if(NOT LEMARK_SANITIZERS)
  # Transfers are allocated on one thread and freed on another, which serialises on glibc's arena locks.
  pkg_check_modules(Jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(lemark PRIVATE PkgConfig::Jemalloc)
endif()
