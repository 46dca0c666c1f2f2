lemark_add_library(testing lemark_receipt)
target_include_directories(lemark_testing PUBLIC ${PROJECT_SOURCE_DIR}/tests)
