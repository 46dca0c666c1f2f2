lemark_add_library(common fmt::fmt Threads::Threads)
