pkg_check_modules(Grpc REQUIRED IMPORTED_TARGET grpc++)
lemark_add_proto_library(etcd_proto ${CMAKE_CURRENT_SOURCE_DIR} etcd_kv.proto)
add_executable(etcd-load main.cc)
target_link_libraries(etcd-load PRIVATE etcd_proto lemark_tools_bench PkgConfig::Grpc absl::synchronization)
