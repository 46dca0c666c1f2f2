lemark_add_commands(bench lemark_trace_stream CURL::libcurl)
