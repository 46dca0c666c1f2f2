find_package(prometheus-cpp REQUIRED)

lemark_add_library(server lemark_replica lemark_startup lemark_model lemark_trace_stream lemark_rpc lemark_transport lemark_http
                   lemark_health_proto prometheus-cpp::core nlohmann_json::nlohmann_json lemark_http2)
target_compile_definitions(lemark_server PUBLIC LEMARK_VERSION="${PROJECT_VERSION}")
