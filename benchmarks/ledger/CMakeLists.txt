find_package(benchmark REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(ledger_benchmark ${sources})
target_link_libraries(ledger_benchmark PRIVATE lemark_ledger lemark_testing benchmark::benchmark_main)
