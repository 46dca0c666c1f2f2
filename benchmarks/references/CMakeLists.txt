foreach(name reference_benchmark key_benchmark)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE lemark_snapshot CLI11::CLI11 nlohmann_json::nlohmann_json)
endforeach()
