find_package(prometheus-cpp REQUIRED)

lemark_add_library(live_validator lemark_validator lemark_signer lemark_http2 lemark_proto lemark_receipt lemark_http spdlog::spdlog prometheus-cpp::core)
