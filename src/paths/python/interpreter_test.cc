// These run the python3 on the PATH. tests/portable runs them with each version.
#include "paths/python/interpreter.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <set>

namespace laggard::paths::python {
namespace {

using testing::FieldsAre;
using testing::Optional;

// A script, which calls ready() and then goes on for ever.
class Script {
 public:
  explicit Script(const std::string& text) {
    const std::string command = R"(exec python3 -X utf8 -c '
import os, sys, threading, time
def ready(): print(os.getpid(), threading.get_native_id(), sys.version_info[1], flush=True)
exec(compile(""")" + text + R"(""", "/home/model/ocean.py", "exec"))')";
    output_ = popen(command.c_str(), "r");
    EXPECT_EQ(std::fscanf(output_, "%d %d %d", &pid_, &thread_, &minor_), 3);
    map_ = MemoryMap(pid_);
    map_.read(fmt::format("/proc/{}/maps", pid_));
    interpreter_ = Interpreter::find(map_, program_);
    EXPECT_NE(interpreter_, nullptr);
  }
  ~Script() {
    if (pid_ > 0) kill(pid_, SIGKILL);
    pclose(output_);
  }

  int minor() const { return minor_; }
  std::optional<Frame> frame() {
    return interpreter_ ? interpreter_->own_frame(thread_) : std::nullopt;
  }
  // Waits for it to get to that line.
  std::optional<Frame> frame_at(int line) {
    for (int tries = 0; tries < 30'000; ++tries, usleep(1000)) {
      const std::optional<Frame> now = frame();
      if (now && now->file == "ocean.py" && now->line == line) break;
    }
    return frame();
  }

 private:
  FILE* output_;
  int pid_ = 0;
  int thread_ = 0;
  int minor_ = 0;
  MemoryMap map_;
  Program program_;
  std::unique_ptr<Interpreter> interpreter_;
};

TEST(Interpreter, NamesAModulesOwnCodeAfterItsFile) {
  EXPECT_THAT(Script("ready()\ntime.sleep(999)\npass").frame_at(2),
              Optional(FieldsAre("ocean.py", "ocean.py", 1, 2)));
}

TEST(Interpreter, GivesPackagesAndLambdasToTheirCaller) {
  Script script(R"(
class Solver:
    def step(self):
        ready()
        (lambda: [threading.Event().wait() for _ in "a"])()
        return 1
Solver().step())");
  EXPECT_THAT(script.frame_at(5),
              Optional(FieldsAre(script.minor() >= 11 ? "Solver.step" : "step", "ocean.py", 3, 5)));
}

TEST(Interpreter, FindsALineAfterLongJumpsInBothDirections) {
  const std::string gap(400, '\n');
  Script script("def f():\n  ready()" + gap + "  x = 1\n  time.sleep(" + gap +
                "999)\n  return x\nf()");
  EXPECT_THAT(script.frame_at(403), Optional(FieldsAre("f", "ocean.py", 1, 403)));
}

TEST(Interpreter, ReadsNamesOfEveryWidth) {
  for (const std::string name : {"wärme", "вода", "𐐀"}) {
    Script script(fmt::format("def {0}():\n  ready()\n  time.sleep(999)\n{0}()", name));
    EXPECT_THAT(script.frame_at(3), Optional(FieldsAre(name, "ocean.py", 1, 3)));
  }
}

TEST(Interpreter, TellsThreadsApart) {
  Script script(R"(
def other(): time.sleep(999)
def own():
    ready()
    time.sleep(999)
threading.Thread(target=other).start()
own())");
  EXPECT_THAT(script.frame_at(5), Optional(FieldsAre("own", "ocean.py", 3, 5)));
}

TEST(Interpreter, FindsAThreadOtherThanTheMainOne) {
  Script script(R"(
def other(): time.sleep(999)
def own():
    ready()
    time.sleep(999)
for target in other, own, other: threading.Thread(target=target).start()
other())");
  EXPECT_THAT(script.frame_at(5), Optional(FieldsAre("own", "ocean.py", 3, 5)));
}

TEST(Interpreter, NeverMakesUpANameWhileCodeComesAndGoes) {
  Script script(R"(
ready()
while True:
    for name in "left", "right":
        exec(f"def {name}(n): return n and {name}(n - 1) + sum(range(99)) "); eval(name)(30))");
  std::set<std::string> names;
  for (int tries = 0; tries < 20'000 || (names.size() < 2 && tries < 10'000'000); ++tries) {
    names.insert(script.frame().value_or(Frame{"ocean.py", ""}).function);
  }
  EXPECT_THAT(names, testing::IsSubsetOf({"left", "right", "ocean.py", "<string>", "ready"}));
  EXPECT_GE(names.size(), 2);
}

TEST(Interpreter, IsNotFoundInAnotherProgram) {
  MemoryMap map(getpid());
  map.read("/proc/self/maps");
  Program program;
  EXPECT_EQ(Interpreter::find(map, program), nullptr);
}

}  // namespace
}  // namespace laggard::paths::python
