lemark_add_library(client lemark_rpc lemark_http2 absl::flat_hash_map)
