include_guard()

# Builds mutated copies of the sources that the TOML file `table` names, as the object library `target`.
# Further arguments are the libraries that hold the originals. A program that links `target` directly gets
# the copies instead of the originals. tests/mutation/apply_mutants.py describes the table.
function(lemark_add_mutants target table)
  cmake_path(ABSOLUTE_PATH table)
  set(script ${PROJECT_SOURCE_DIR}/tests/mutation/apply_mutants.py)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${table})
  execute_process(COMMAND /usr/bin/python3 ${script} ${table} OUTPUT_VARIABLE files COMMAND_ERROR_IS_FATAL ANY)
  add_library(${target} OBJECT)
  foreach(file IN LISTS files)
    set(output ${CMAKE_CURRENT_BINARY_DIR}/${target}/${file})
    add_custom_command(
      OUTPUT ${output}
      COMMAND /usr/bin/python3 ${script} ${table} --source-root ${PROJECT_SOURCE_DIR} --file ${file} --output ${output}
      DEPENDS ${script} ${table} ${PROJECT_SOURCE_DIR}/${file})
    target_sources(${target} PRIVATE ${output})
  endforeach()
  target_include_directories(${target} PUBLIC ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${target} PUBLIC ${ARGN})
endfunction()
