cmake_minimum_required(VERSION 3.25)
project(lemark_example LANGUAGES C CXX)

find_package(lemark 1.0 REQUIRED)
add_executable(pay_invoice pay_invoice.cc)
target_link_libraries(pay_invoice PRIVATE lemark::client)
