add_executable(trace-replay main.cc)
target_link_libraries(trace-replay PRIVATE lemark_tools_trace)
