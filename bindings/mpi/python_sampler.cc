#include "python_sampler.h"

#include <dlfcn.h>

#include <cstddef>
#include <cstdio>

namespace laggard::mpi {
namespace {

// Only Python can read its own frames safely in every version, so a thread of its own does it. A
// sample is dated by when it was due: the thread may then have to wait for its turn.
// Each costs ten of the kernel's samples, so after the first few they are sparse. They fall on
// beats, so that ranks that wait for each other pay at the same moments.
// Frames of installed packages count for the program's function that called them.
constexpr char kScript[] = R"(
def _laggard_start(path, sampling_at, taken_at, samples_at, samples):
    import _thread, mmap, os, struct, sys, time
    first_samples, first_period_ns = 24, 21_700_000
    period_ns, idle_period_ns = 3 * first_period_ns, 250_000_000
    main = _thread.get_ident()
    with open(path, 'r+b') as file:
        shared = mmap.mmap(file.fileno(), 0)
    record = struct.Struct('q119sx63sx')
    library = os.path.dirname(os.__file__)
    known = {}

    def describe(code):
        path = code.co_filename
        is_installed = (path.startswith(library) or '-packages/' in path
                        or path.startswith('<') and path not in ('<string>', '<stdin>'))
        is_module = code.co_name == '<module>'
        file = os.path.basename(path)
        name = file if is_module else getattr(code, 'co_qualname', code.co_name)
        texts = [text.encode(errors='replace') for text in (name, f'{file}:{code.co_firstlineno}')]
        is_own = not is_installed and (is_module or not code.co_name.startswith('<'))
        known[id(code)] = is_own, texts, code
        return known[id(code)]

    def texts_of(frame):
        innermost = frame.f_code
        while frame is not None:
            is_own, texts, _ = known.get(id(frame.f_code)) or describe(frame.f_code)
            if is_own:
                return texts
            frame = frame.f_back
        return known[id(innermost)][1]

    # Integers that this thread kept from one sample to the next would change which memory the
    # program's own get. That alone makes its loops up to 6%% slower or faster in Python 3.14.
    due_ns = memoryview(bytearray(8)).cast('q')
    taken = memoryview(shared)[taken_at:taken_at + 8].cast('Q')

    def sample():
        usual_turn = None
        while True:
            beat_ns = period_ns if taken[0] >= first_samples else first_period_ns
            if not shared[sampling_at]:
                beat_ns = idle_period_ns
                known.clear()
            due_ns[0] = (time.monotonic_ns() // beat_ns + 1) * beat_ns
            time.sleep(max(due_ns[0] - time.monotonic_ns(), 0) / 1e9)
            frames = sys._current_frames() if shared[sampling_at] else {}
            if main in frames:
                record.pack_into(shared, samples_at + taken[0] %% samples * record.size, due_ns[0],
                                 *texts_of(frames[main]))
                taken[0] += 1
            # A short function would end before this thread got its turn. With no third thread, the
            # length of a turn matters to nobody else.
            if len(frames) == 2 and usual_turn is None:
                usual_turn = sys.getswitchinterval()
                sys.setswitchinterval(0.0001)
            elif len(frames) != 2 and usual_turn is not None:
                sys.setswitchinterval(usual_turn)
                usual_turn = None
            del frames

    _thread.start_new_thread(sample, ())
_laggard_start(bytes.fromhex('%s'), %zu, %zu, %zu, %u)
del _laggard_start
)";
static_assert(sizeof(paths::PythonSample) == 8 + 120 + 64);

template <typename Function>
Function* python(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_DEFAULT, name));
}

}  // namespace

void start_python_sampler(const OwnPathFile& file) {
  const auto is_initialized = python<int()>("Py_IsInitialized");
  const auto version = python<const char*()>("Py_GetVersion");
  const auto this_thread = python<void*()>("PyGILState_GetThisThreadState");
  if (is_initialized == nullptr || !is_initialized() || this_thread() == nullptr) return;
  if (!file.is_shared()) return;
  int minor = 0;
  if (std::sscanf(version(), "3.%d", &minor) != 1 || minor < 8) return;

  char path[2 * PATH_MAX + 1] = {};
  for (size_t i = 0; file.path()[i] != '\0'; ++i) {
    std::snprintf(path + 2 * i, 3, "%02x", static_cast<unsigned char>(file.path()[i]));
  }
  char script[sizeof kScript + sizeof path + 64];
  using paths::PathFile;
  std::snprintf(script, sizeof script, kScript, path, offsetof(PathFile, sampling),
                offsetof(PathFile, python_samples_taken), offsetof(PathFile, python_samples),
                paths::kPythonSamples);

  const int lock = python<int()>("PyGILState_Ensure")();
  // A program that merely embeds Python is in no Python function.
  if (python<void*()>("PyEval_GetFrame")() != nullptr) {
    file.contents().sampling = true;  // The agent may take a while to ask for it.
    file.contents().is_python =
        python<int(const char*, void*)>("PyRun_SimpleStringFlags")(script, nullptr) == 0;
  }
  python<void(int)>("PyGILState_Release")(lock);
}

}  // namespace laggard::mpi
