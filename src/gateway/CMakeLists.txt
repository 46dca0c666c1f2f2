find_package(prometheus-cpp REQUIRED)

lemark_add_library(gateway lemark_payments lemark_client lemark_presentation lemark_http Boost::headers OpenSSL::SSL
                   prometheus-cpp::core spdlog::spdlog)
