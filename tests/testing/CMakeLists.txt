lemark_add_library(testing lemark_receipt lemark_io)
target_include_directories(lemark_testing PUBLIC ${PROJECT_SOURCE_DIR}/tests)
