find_package(absl REQUIRED)
add_executable(member_load member_load.cc)
target_link_libraries(member_load PRIVATE lemark_client absl::flags absl::flags_parse)
