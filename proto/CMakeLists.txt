find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)
file(GLOB proto_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} lemark/v1/*.proto)

add_library(lemark_proto STATIC)
foreach(proto_file IN LISTS proto_files)
  string(REGEX REPLACE "\\.proto$" "" stem ${CMAKE_CURRENT_BINARY_DIR}/${proto_file})
  set(outputs ${stem}.pb.cc ${stem}.pb.h ${stem}.grpc.pb.cc ${stem}.grpc.pb.h)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc -I . --cpp_out=${CMAKE_CURRENT_BINARY_DIR} --grpc_out=${CMAKE_CURRENT_BINARY_DIR}
            --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} ${proto_file}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
    DEPENDS ${proto_files})
  target_sources(lemark_proto PRIVATE ${outputs})
endforeach()
target_include_directories(lemark_proto SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)
target_link_libraries(lemark_proto PUBLIC protobuf::libprotobuf PkgConfig::Grpc)
