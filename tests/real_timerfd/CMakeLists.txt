add_library(real_timerfd MODULE real_timerfd.cc)
set_target_properties(real_timerfd PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
