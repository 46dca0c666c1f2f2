lemark_add_library(transport lemark_tls lemark_receipt Boost::headers OpenSSL::SSL spdlog::spdlog)
