lemark_add_commands(gateway lemark_payments Boost::headers OpenSSL::SSL)
