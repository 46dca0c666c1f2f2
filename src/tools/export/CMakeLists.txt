find_package(PkgConfig REQUIRED)
pkg_check_modules(libpq REQUIRED IMPORTED_TARGET libpq)
lemark_add_commands(export PkgConfig::libpq)
