include_guard()

# Builds the object library `target` from every module that one of the TOML files `tables` mutates, with mutated
# copies instead of the sources that they name. A unity build has no object file per source, so a module can only
# be replaced as a whole. Further arguments are the libraries that hold the originals. A program that links
# `target` directly gets the copies. tests/mutation/apply_mutants.py describes a table.
function(lemark_add_mutants target tables)
  set(script ${PROJECT_SOURCE_DIR}/tests/mutation/apply_mutants.py)
  set(copy_directory ${CMAKE_CURRENT_BINARY_DIR}/${target})
  foreach(table IN LISTS tables)
    cmake_path(ABSOLUTE_PATH table)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${table})
    execute_process(COMMAND /usr/bin/python3 ${script} ${table} OUTPUT_VARIABLE files COMMAND_ERROR_IS_FATAL ANY)
    list(APPEND mutated_files ${files})
    foreach(file IN LISTS files)
      set(output ${copy_directory}/${file})
      add_custom_command(
        OUTPUT ${output}
        COMMAND /usr/bin/python3 ${script} ${table} --source-root ${PROJECT_SOURCE_DIR} --file ${file} --output ${output}
        DEPENDS ${script} ${table} ${PROJECT_SOURCE_DIR}/${file})
    endforeach()
  endforeach()

  add_library(${target} OBJECT)
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
  list(TRANSFORM mutated_files REPLACE "/[^/]+$" "" OUTPUT_VARIABLE modules)
  list(REMOVE_DUPLICATES modules)
  foreach(module IN LISTS modules)
    file(GLOB files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/${module}/*.cc)
    foreach(file IN LISTS files)
      set(source ${PROJECT_SOURCE_DIR}/${file})
      if(file IN_LIST mutated_files)
        set(source ${copy_directory}/${file})
      endif()
      list(FIND files ${file} file_index)
      math(EXPR batch_index "${file_index} / ${CMAKE_UNITY_BUILD_BATCH_SIZE}")
      string(MAKE_C_IDENTIFIER ${module}_${batch_index} group)
      target_sources(${target} PRIVATE ${source})
      set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
    endforeach()
  endforeach()
  target_include_directories(${target} PUBLIC ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${target} PUBLIC ${ARGN})
endfunction()
