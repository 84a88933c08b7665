#include "tree/run_settings.h"

#include <gtest/gtest.h>

#include "model/error.h"

namespace laggard::tree {
namespace {

TEST(Budget, RefusesOneThatHoldsNothing) {
  EXPECT_THROW(check_budget({.budget_bytes = 1000}), Error);
  EXPECT_THROW(check_budget({.budget_bytes = 20'000}, 32'768), Error);
  EXPECT_NO_THROW(check_budget({.expected_steps = 4'320'000}, 32'768));
}

}  // namespace
}  // namespace laggard::tree
