lemark_add_test(crypto lemark_crypto)
