find_package(LibXml2 REQUIRED)
lemark_add_library(payload lemark_receipt LibXml2::LibXml2)
