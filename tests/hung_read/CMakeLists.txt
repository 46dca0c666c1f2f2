add_library(hung_read MODULE hung_read.cc)
set_target_properties(hung_read PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
