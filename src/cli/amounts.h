// Flags whose values have units. Each of these turns such a value into a whole number.
#pragma once

#include <CLI/CLI.hpp>

namespace laggard::cli {

CLI::Validator byte_size();
CLI::Validator span_in_seconds();
// `wanted` describes a right value, for the error message.
CLI::Validator share_in_ppm(double most, const char* wanted);

}  // namespace laggard::cli
