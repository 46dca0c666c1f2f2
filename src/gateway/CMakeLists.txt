find_package(prometheus-cpp REQUIRED)

lemark_add_library(gateway lemark_reports lemark_http Boost::headers OpenSSL::SSL
                   prometheus-cpp::core spdlog::spdlog)
