// What the wrappers of all timed calls do around MPI's own function. Any thread.
#pragma once

#include "address.h"
#include "counted_call.h"
#include "next_symbol.h"
#include "outermost_call.h"

namespace laggard::mpi {

constexpr CallKind kind_of_wait(CallNumber number) {
  if (number >= kWin_allocate && number <= kWin_wait) return CallKind::kOnWindow;
  const bool reads = (number >= kCompare_and_swap && number <= kGet_accumulate) ||
                     number == kRget || number == kRget_accumulate;
  return reads ? CallKind::kRemoteRead : CallKind::kOther;
}

// The first two, which say what a call waits for. A one-sided read has place_read() for the first.
struct Arguments {
  Language language = Language::kC;
  Word first = 0;
  Word second = 0;

  template <typename... Rest>
  static Arguments of(Language language, Word first, Word second, Rest... /*rest*/) {
    return {language, first, second};
  }
};

// Where the handle of a call's one request lies.
[[gnu::always_inline]] inline Word place_of_request(CallNumber number, const Arguments& arguments) {
  const bool is_by_value = number == kRequest_get_status && arguments.language == Language::kC;
  return is_by_value ? reinterpret_cast<Word>(&arguments.first) : arguments.first;
}

[[gnu::always_inline]] inline Requests requests_of(CallNumber number, const Arguments& arguments) {
  const auto [language, first, second] = arguments;
  if (takes_one_request(number)) return {place_of_request(number, arguments), first != 0 ? 1 : 0};
  const int bytes = language == Language::kC ? interface.handle_bytes : int{sizeof(int)};
  const int count =
      language == Language::kC ? static_cast<int>(first) : *pointer_at<const int>(first);
  return {second, bytes != 0 && second != 0 ? count : 0, bytes};
}

// Those that any call waits for, polls or starts.
[[gnu::always_inline]] inline Requests requests_taken(CallNumber number,
                                                      const Arguments& arguments) {
  const CallNumber like = number == kStart ? kWait : number == kStartall ? kWaitall : number;
  return takes_one_request(like) || takes_requests(like) ? requests_of(like, arguments)
                                                         : Requests{};
}

// A program may poll copies of its requests, so their place tells only what their handles do not.
[[gnu::noinline]] inline Word subject_of_several(const Requests& requests) {
  constexpr int kMostRead = 16;
  Word subject = requests.count == 0 || requests.count > kMostRead ? requests.first : 0;
  for (int place = 0; place < std::min(requests.count, kMostRead); ++place)
    subject = subject * kGoldenRatio + requests[place];
  return subject;
}

// Call this before MPI, which may clear a handle. Its low 32 bits tell it from others.
[[gnu::always_inline]] inline Word subject_of(CallNumber number, const Arguments& arguments) {
  if (kind_of_wait(number) == CallKind::kRemoteRead) return arguments.first;
  if (!takes_one_request(number)) {
    const bool polls_several = takes_requests(number) && (number < kWaitall || number > kWaitsome);
    return polls_several ? subject_of_several(requests_of(number, arguments)) : 0;
  }
  uint32_t handle = 0;
  if (const Word place = place_of_request(number, arguments))
    __builtin_memcpy(&handle, pointer_at<const char>(place), sizeof handle);
  return handle;
}

// `found` points to a flag or a count. In both languages zero means that nothing had come.
[[gnu::always_inline]] inline bool is_in_vain(Word found) {
  if (found == 0) [[unlikely]]
    return false;
  return *pointer_at<const int>(found) == 0;
}

template <typename Forward>
[[gnu::always_inline]] inline int as_timed(Call call, const Given& given,
                                           const Arguments& arguments, Word found,
                                           Forward forward) {
  if (is_nested(call.caller.sp)) return forward();
  const auto number = static_cast<CallNumber>(call.number);
  const bool has_requests = takes_one_request(number) || takes_requests(number);
  call.subject = subject_of(number, arguments);
  FileRequests* const files =
      has_requests && timer != nullptr && !timer->files().is_empty() ? &timer->files() : nullptr;
  bool is_work = false;
  if (files != nullptr) {
    const FileRequests::Share share = files->find_among(requests_of(number, arguments));
    is_work = share == FileRequests::Share::kAll;
    // Only the last request's end shows, and not whether that was the I/O's or a message's.
    if (share == FileRequests::Share::kSome) call.activity = paths::Activity::kUndecidedCall;
  }
  if (!is_work) begin_call(call);
  const Requests requests = requests_taken(number, arguments);
  const int result = as_outermost([&] { return counted(number, given, requests, forward); });
  if (!is_work) end_call(is_in_vain(found));
  if (files != nullptr) files->forget_completed(requests);
  if (number == kSession_finalize) end_session();
  return result;
}

// The entry point of a call that is no poll. It fits one register.
struct Entry {
  CallNumber number;
  Binding binding;
  uint8_t given;  // Its arguments, without the hidden lengths of Fortran's strings.
  uint8_t words;  // From words_for().
};

// MPI is given one of these numbers of arguments, and ignores those that it does not take.
inline constexpr size_t kFewWords = 6;
inline constexpr size_t kSomeWords = 8;
inline constexpr size_t kMostWords = 16;
constexpr uint8_t words_for(size_t arguments) {
  return arguments <= kFewWords ? kFewWords : arguments <= kSomeWords ? kSomeWords : kMostWords;
}

// All such entry points share it, so that it stays in the caches, or comes back at once.
int as_wait(NextSymbol& next, Entry entry, const Word* words, uint64_t pc, uint64_t sp,
            uint64_t fp);

}  // namespace laggard::mpi
