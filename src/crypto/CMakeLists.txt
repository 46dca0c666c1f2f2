lemark_add_library(crypto lemark_common OpenSSL::Crypto PkgConfig::Sodium)
target_link_libraries(lemark_crypto PRIVATE PkgConfig::P11Kit)
# Each source selects its own instruction set.
set_target_properties(lemark_crypto PROPERTIES UNITY_BUILD OFF)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_link_libraries(lemark_crypto PRIVATE IPSec_MB)
endif()
