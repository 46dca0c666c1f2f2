lemark_add_test(http2 lemark_http2)
