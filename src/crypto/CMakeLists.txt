lemark_add_library(crypto lemark_common OpenSSL::Crypto PkgConfig::Sodium)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_link_libraries(lemark_crypto PRIVATE IPSec_MB)
endif()
