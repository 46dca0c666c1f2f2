add_library(slow_token MODULE slow_token.cc)
target_link_libraries(slow_token PRIVATE PkgConfig::P11Kit)
set_target_properties(slow_token PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
