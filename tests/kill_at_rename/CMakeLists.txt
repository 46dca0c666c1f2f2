add_library(kill_at_rename MODULE kill_at_rename.cc)
set_target_properties(kill_at_rename PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
