# The explorer for the constants in spec/lemark.m. checkers.py compiles it for the other configurations.
lemark_generate_model(search ${CMAKE_CURRENT_BINARY_DIR} search_model.h)
add_custom_target(generated_search_model DEPENDS ${CMAKE_CURRENT_BINARY_DIR}/search_model.h)
add_dependencies(generated_headers generated_search_model)
add_executable(lemark-explorer explorer.cc)
add_dependencies(lemark-explorer generated_search_model)
target_include_directories(lemark-explorer PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests
                                                   ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(lemark-explorer PRIVATE Threads::Threads)

# The checks compile their own programs, so a sanitizer build would only repeat them.
if(NOT LEMARK_SANITIZERS)
  cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
  math(EXPR worker_count "(${core_count} + 1) / 2")
  add_test(NAME model COMMAND nice /usr/bin/python3 -m pytest -n ${worker_count} tests/model/model_checks.py
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  add_test(NAME proof COMMAND nice ${PROJECT_SOURCE_DIR}/scripts/prove.sh --jobs ${worker_count})
  add_test(NAME proof_checks COMMAND nice /usr/bin/python3 -m pytest -n ${worker_count} tests/model/proof_checks.py
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  # Rumur and murphi2xml spend 40% of their time in malloc without a larger cache.
  set_tests_properties(model proof proof_checks PROPERTIES TIMEOUT 3600
                       ENVIRONMENT GLIBC_TUNABLES=glibc.malloc.tcache_count=65535)
endif()
