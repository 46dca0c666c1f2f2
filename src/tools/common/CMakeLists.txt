lemark_add_library(tools_common lemark_client CLI11::CLI11 nlohmann_json::nlohmann_json)
