lemark_add_test(transport lemark_server lemark_testing)
set_tests_properties(transport.0 PROPERTIES LABELS real_time)
