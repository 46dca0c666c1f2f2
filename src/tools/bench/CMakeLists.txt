lemark_add_commands(bench)
