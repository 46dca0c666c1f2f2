add_library(sync_failure MODULE sync_failure.cc)
set_target_properties(sync_failure PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
