lemark_add_library(transport lemark_tls Boost::headers OpenSSL::SSL spdlog::spdlog)
