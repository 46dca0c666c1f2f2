lemark_add_library(simulation lemark_replica lemark_validator lemark_testing nlohmann_json::nlohmann_json PkgConfig::Xxhash)
# Nothing refers to this file by name, so the linker would not take it from an archive.
add_library(lemark_fast_signature OBJECT fast_signature/fast_signature.cc)
target_link_libraries(lemark_fast_signature PRIVATE lemark_crypto)
target_sources(lemark_simulation INTERFACE $<TARGET_OBJECTS:lemark_fast_signature>)
