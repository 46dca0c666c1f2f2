find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(pugixml REQUIRED)
lemark_add_library(archive lemark_io lemark_crypto CURL::libcurl OpenSSL::Crypto spdlog::spdlog pugixml::pugixml)
