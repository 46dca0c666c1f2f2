# An object library, because each scenario registers itself from a static initializer.
file(GLOB script_sources CONFIGURE_DEPENDS scripts/*.cc)
add_library(lemark_scenarios OBJECT ${script_sources})
target_link_libraries(lemark_scenarios PUBLIC lemark_simulation)

lemark_add_test(scenario lemark_scenarios)
