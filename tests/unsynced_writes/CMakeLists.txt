add_library(unsynced_writes MODULE unsynced_writes.cc)
set_target_properties(unsynced_writes PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
