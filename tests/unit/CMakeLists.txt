lemark_add_subdirectories(.)
