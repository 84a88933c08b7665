#include "timed_call.h"

#include <utility>

#include "timing_code.h"

namespace laggard::mpi {
namespace {

template <size_t... kPlaces>
[[gnu::always_inline]] inline int pass(NextSymbol& next, const Word* words,
                                       std::index_sequence<kPlaces...> /*places*/) {
  return next(words[kPlaces]...);
}

[[gnu::noinline]] LAGGARD_REPEATS int forward(NextSymbol& next, uint8_t count, const Word* words) {
  if (count == kFewWords) return pass(next, words, std::make_index_sequence<kFewWords>());
  if (count == kSomeWords) return pass(next, words, std::make_index_sequence<kSomeWords>());
  return pass(next, words, std::make_index_sequence<kMostWords>());
}

// Stands for the rank and the displacement that a one-sided call reads.
Word place_read(CallNumber number, const Given& given) {
  const bool accumulates = number == kGet_accumulate || number == kRget_accumulate;
  const int rank = accumulates ? 6 : number == kCompare_and_swap ? 4 : 3;
  const Word displacement = given.words[rank + 1];
  return static_cast<uint32_t>(given.integer(rank)) * kGoldenRatio +
         (given.is_c() ? displacement : *pointer_at<const Word>(displacement));
}

[[gnu::noinline]] LAGGARD_TIMES int as_any_wait(NextSymbol& next, Entry entry, const Word* words,
                                                const paths::Registers& caller,
                                                const void* wrapper) {
  const Given given{entry.binding, {words, entry.given}};
  const CallKind kind = kind_of_wait(entry.number);
  const Arguments arguments{
      entry.binding.language,
      kind == CallKind::kRemoteRead ? place_read(entry.number, given) : words[0], words[1]};
  return as_timed({entry.number, kind, caller}, given, arguments, 0, [&] {
    if (timer != nullptr) timer->note_lines({wrapper, &next, &kCallShapes[entry.number]});
    return forward(next, entry.words, words);
  });
}

}  // namespace

// A call within another is never a habit, and none is made while a file has a request.
LAGGARD_REPEATS int as_wait(NextSymbol& next, Entry entry, const Word* words, uint64_t pc,
                            uint64_t sp, uint64_t fp) {
  next.warm_up();
  if (timer == nullptr || entry.number == kSession_finalize ||
      !timer->enter_by_habit(entry.number, pc, sp)) [[unlikely]] {
    if (is_nested(sp)) return forward(next, entry.words, words);
    return as_any_wait(next, entry, words, {pc, sp, fp}, __builtin_return_address(0));
  }
  const Arguments arguments{entry.binding.language, words[0], words[1]};
  const int result = as_outermost([&] {
    return counted(entry.number, {entry.binding, {words, entry.given}},
                   requests_taken(entry.number, arguments),
                   [&] { return forward(next, entry.words, words); });
  });
  if (timer == nullptr || !timer->leave_by_habit()) [[unlikely]]
    end_call(/*polled_in_vain=*/false);
  return result;
}

}  // namespace laggard::mpi
