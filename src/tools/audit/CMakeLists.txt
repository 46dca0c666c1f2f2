lemark_add_commands(audit lemark_history lemark_snapshot Boost::headers)
