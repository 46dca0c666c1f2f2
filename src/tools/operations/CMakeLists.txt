lemark_add_commands(operations lemark_tools_cluster lemark_server lemark_http lemark_trace_stream)

# Embeds the status page in the program.
foreach(extension html css js)
  set(source_path ${PROJECT_SOURCE_DIR}/web/status/status.${extension})
  file(READ ${source_path} status_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source_path})
endforeach()
configure_file(status_page_files.h.in ${PROJECT_BINARY_DIR}/generated/tools/operations/status_page_files.h @ONLY)
target_include_directories(lemark_tools_operations PRIVATE ${PROJECT_BINARY_DIR}/generated)
