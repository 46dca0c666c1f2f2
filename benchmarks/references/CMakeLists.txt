add_executable(reference_benchmark reference_benchmark.cc)
target_link_libraries(reference_benchmark PRIVATE lemark_snapshot CLI11::CLI11 nlohmann_json::nlohmann_json)

pkg_check_modules(RocksDb IMPORTED_TARGET rocksdb)
if(RocksDb_FOUND)
  target_compile_definitions(reference_benchmark PRIVATE LEMARK_HAS_ROCKSDB)
  target_link_libraries(reference_benchmark PRIVATE PkgConfig::RocksDb)
endif()
