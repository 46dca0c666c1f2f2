add_executable(window_synthesizer window_synthesizer.cc)
target_link_libraries(window_synthesizer PRIVATE lemark_snapshot lemark_testing CLI11::CLI11)

add_executable(age_model age_model.cc)
target_link_libraries(age_model PRIVATE lemark_history lemark_testing CLI11::CLI11 nlohmann_json::nlohmann_json)
