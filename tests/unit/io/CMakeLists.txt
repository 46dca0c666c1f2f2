lemark_add_test(io lemark_io lemark_testing)
