find_package(rapidcheck REQUIRED)
lemark_add_test(receipt lemark_testing rapidcheck nlohmann_json::nlohmann_json)
