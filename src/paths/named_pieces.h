// Gives the pieces of an ended process their final names, so that a segment needs neither the path
// file nor the program. Pure functions.
#pragma once

#include "paths/translator.h"
#include "recorder/unsaved.h"

namespace laggard::paths {

// `unix_ahead_ns` is as for Translator::translate(). Each piece keeps its total.
void name_pieces(const Translator& translator, int64_t unix_ahead_ns, Unsaved& unsaved);

}  // namespace laggard::paths
