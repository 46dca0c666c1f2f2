lemark_add_library(trace lemark_io lemark_crypto)
# Vector loads of values that were just stored one by one would stall.
set_source_files_properties(trace_decoder.cc PROPERTIES COMPILE_OPTIONS -fno-tree-vectorize)
