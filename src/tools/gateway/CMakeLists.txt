find_package(prometheus-cpp REQUIRED)

lemark_add_commands(gateway lemark_payments Boost::headers OpenSSL::SSL prometheus-cpp::core)
