lemark_add_library(tools_common lemark_client lemark_trace CLI11::CLI11 nlohmann_json::nlohmann_json)
