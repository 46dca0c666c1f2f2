find_package(CURL REQUIRED)
lemark_add_commands(bench lemark_trace_stream CURL::libcurl)
