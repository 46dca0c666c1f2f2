lemark_add_test(tls lemark_tls)
