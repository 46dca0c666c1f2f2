lemark_add_library(trace_stream lemark_trace lemark_rpc spdlog::spdlog nlohmann_json::nlohmann_json)
