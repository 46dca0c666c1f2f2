# gRPC's health service has no descriptor of its own, and reflection clients need one to call it.
find_path(GRPC_PROTO_DIRECTORY grpc/health/v1/health.proto PATH_SUFFIXES share/grpc-proto REQUIRED)
set(health_source ${CMAKE_CURRENT_BINARY_DIR}/grpc/health/v1/health.pb.cc)
add_custom_command(
  OUTPUT ${health_source}
  COMMAND protobuf::protoc -I ${GRPC_PROTO_DIRECTORY} --cpp_out=${CMAKE_CURRENT_BINARY_DIR}
          grpc/health/v1/health.proto)

add_executable(lemarkd main.cc ${health_source})
target_include_directories(lemarkd SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(lemarkd PRIVATE lemark_server CLI11::CLI11)
