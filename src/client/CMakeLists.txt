lemark_add_library(client lemark_rpc)
