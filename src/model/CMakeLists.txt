# Runs the generator in `mode`. Further arguments are the files that it writes to `output_directory`.
function(lemark_generate_model mode output_directory)
  file(GLOB inputs CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/spec/*.m ${PROJECT_SOURCE_DIR}/spec/configurations.toml
       ${PROJECT_SOURCE_DIR}/spec/generator/*.py)
  list(TRANSFORM ARGN PREPEND ${output_directory}/ OUTPUT_VARIABLE outputs)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND /usr/bin/python3 -B -m generator ${mode} ${output_directory}
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/spec
    DEPENDS ${inputs})
endfunction()

set(include_directory ${PROJECT_BINARY_DIR}/generated)
lemark_generate_model(traces ${include_directory}/model state.h rules.cc)
add_custom_target(generated_model DEPENDS ${include_directory}/model/state.h)
add_dependencies(generated_headers generated_model)

lemark_add_library(model lemark_trace)
add_dependencies(lemark_model generated_model)
target_sources(lemark_model PRIVATE ${include_directory}/model/state.h ${include_directory}/model/rules.cc)
target_include_directories(lemark_model PUBLIC $<BUILD_INTERFACE:${include_directory}>)
set_source_files_properties(${include_directory}/model/rules.cc PROPERTIES COMPILE_OPTIONS
                            "-Wno-unused;-Wno-unused-parameter;-Wno-type-limits;-Wno-parentheses")
