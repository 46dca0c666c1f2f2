# Builds the library `name` from the .proto files in the further arguments, which are relative to `root`.
function(lemark_add_proto_library name root)
  add_library(${name} STATIC)
  set_target_properties(${name} PROPERTIES UNITY_BUILD OFF)
  list(TRANSFORM ARGN PREPEND ${root}/ OUTPUT_VARIABLE proto_paths)
  foreach(proto_file IN LISTS ARGN)
    string(REGEX REPLACE "\\.proto$" "" stem ${CMAKE_CURRENT_BINARY_DIR}/${proto_file})
    set(outputs ${stem}.pb.cc ${stem}.pb.h)
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND protobuf::protoc -I . --cpp_out=${CMAKE_CURRENT_BINARY_DIR} ${proto_file}
      WORKING_DIRECTORY ${root}
      DEPENDS ${proto_paths})
    target_sources(${name} PRIVATE ${outputs})
  endforeach()
  target_include_directories(${name} SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)
  target_link_libraries(${name} PUBLIC protobuf::libprotobuf)
  add_dependencies(generated_headers ${name})
endfunction()

file(GLOB proto_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} lemark/v1/*.proto)
lemark_add_proto_library(lemark_proto ${CMAKE_CURRENT_SOURCE_DIR} ${proto_files})

find_path(GRPC_PROTO_DIRECTORY grpc/health/v1/health.proto PATH_SUFFIXES share/grpc-proto REQUIRED)
lemark_add_proto_library(lemark_health_proto ${GRPC_PROTO_DIRECTORY} grpc/health/v1/health.proto
                         grpc/reflection/v1/reflection.proto)
