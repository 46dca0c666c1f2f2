find_package(prometheus-cpp REQUIRED)

lemark_add_commands(gateway lemark_payments lemark_server Boost::headers OpenSSL::SSL prometheus-cpp::core)
