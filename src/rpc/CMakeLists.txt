lemark_add_library(rpc lemark_tls lemark_receipt lemark_proto PkgConfig::Grpc absl::synchronization)
