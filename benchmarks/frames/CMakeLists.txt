find_package(benchmark REQUIRED)
add_executable(frame_benchmark frame_benchmark.cc)
target_link_libraries(frame_benchmark PRIVATE lemark_tools_bench lemark_ledger lemark_testing
                                              benchmark::benchmark_main)
lemark_use_jemalloc(frame_benchmark)
