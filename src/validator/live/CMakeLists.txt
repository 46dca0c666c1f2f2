find_package(prometheus-cpp REQUIRED)

lemark_add_library(live_validator lemark_validator lemark_rpc lemark_http spdlog::spdlog prometheus-cpp::core)
