add_executable(lemarkd main.cc)
target_link_libraries(lemarkd PRIVATE lemark_server CLI11::CLI11)
lemark_use_jemalloc(lemarkd)
