lemark_add_test(http2 lemark_http2)
target_sources(http2_test PRIVATE ../transport/mock_name_server.cc)
