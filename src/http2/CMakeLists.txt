lemark_add_library(http2 lemark_tls PkgConfig::Nghttp2)
