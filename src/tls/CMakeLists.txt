lemark_add_library(tls lemark_crypto OpenSSL::SSL)
