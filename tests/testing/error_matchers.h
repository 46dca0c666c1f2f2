#pragma once

#include <gmock/gmock.h>

#include "common/error.h"

// Expects `statement` to throw lemark::Error with ErrorCode::`code` and a message containing `text`.
#define EXPECT_ERROR(statement, code, text)                                                   \
  EXPECT_THAT([&] { statement; },                                                             \
              ::testing::Throws<::lemark::Error>(::testing::AllOf(                            \
                  ::testing::Property(&::lemark::Error::get_code, ::lemark::ErrorCode::code), \
                  ::testing::Property(&::lemark::Error::what, ::testing::HasSubstr(text)))))
