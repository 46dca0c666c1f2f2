add_executable(etcd-load main.cc etcd_kv.proto)
protobuf_generate(TARGET etcd-load)
target_include_directories(etcd-load SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(etcd-load PRIVATE lemark_tools_bench PkgConfig::Grpc absl::synchronization)
