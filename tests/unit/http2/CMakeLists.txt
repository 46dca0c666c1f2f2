lemark_add_test(http2 lemark_http2)
target_sources(http2_test PRIVATE ../transport/mock_name_server.cc)
set_tests_properties(http2.0 PROPERTIES LABELS real_time)
