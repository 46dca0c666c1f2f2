lemark_add_library(storage lemark_io lemark_wire spdlog::spdlog)
