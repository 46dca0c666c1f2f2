# Builds the current directory as lemark_tools_<area>, and links it into the lemark program.
function(lemark_add_commands area)
  lemark_add_library(tools_${area} lemark_tools_common ${ARGN})
  set_property(GLOBAL APPEND PROPERTY LEMARK_COMMAND_LIBRARIES lemark_tools_${area})
endfunction()

lemark_add_subdirectories(.)
