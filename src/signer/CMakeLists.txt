lemark_add_library(signer lemark_io lemark_crypto spdlog::spdlog)
