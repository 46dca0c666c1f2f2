# The explorer for the constants in spec/lemark.m. checkers.py compiles it for the other configurations.
lemark_generate_model(search ${CMAKE_CURRENT_BINARY_DIR} search_model.h)
add_executable(lemark-explorer explorer.cc ${CMAKE_CURRENT_BINARY_DIR}/search_model.h)
target_include_directories(lemark-explorer PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests
                                                   ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(lemark-explorer PRIVATE Threads::Threads)
