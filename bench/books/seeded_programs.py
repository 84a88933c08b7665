"""Seeded MPI programs that keep their own books: see books.h."""

import math
import random
from dataclasses import dataclass

FUNCTIONS = ["advect", "diffuse", "mix", "melt", "radiate", "react", "read_in", "checkpoint"]
SECONDS_OF_STEPS = 7
SECONDS_OF_STEADY_STEPS = 30


@dataclass
class Program:
    source: str
    ranks: int
    has_own_regions: bool


def log_uniform(draw: random.Random, least: float, most: float) -> float:
    return math.exp(draw.uniform(math.log(least), math.log(most)))


def wait(draw: random.Random, may_use_threads: bool) -> str:
    ways = ["meet(0);", "sum_up(0);", "poll_for_others(0);", f"poll_for_others({draw.randint(1, 4)});"]
    return draw.choice(ways + ["hand_over(0);"] * may_use_threads)


def work(draw: random.Random, function: str, seconds: str) -> str:
    way = draw.choices(["computes", "blocks", "overlaps"], [6, 2, 2])[0]
    if way == "overlaps":
        return f"for (int piece = 0; piece < 8; ++piece) {function}({seconds} / 8, 0), probe(0);"
    return f"{function}({seconds}, {int(way == 'blocks')});"


def make(seed: int, ranks: int, longest_seconds: float) -> Program:
    """Steps of two to six functions, of which one may be slow on one rank, and perhaps one long function."""
    draw = random.Random(seed)
    has_own_regions = draw.random() < 0.2
    may_use_threads = draw.random() < 0.3
    scale = log_uniform(draw, 0.001, 0.15)
    lengths = {name: scale * draw.uniform(1, 6) for name in draw.sample(FUNCTIONS[:-1], draw.randint(2, 6))}
    slow, factor = draw.choice(list(lengths)), draw.choice([1, 1.3, 2, 2, 4])
    steps = max(3, round(SECONDS_OF_STEPS / (sum(lengths.values()) + (factor - 1) * lengths[slow])))
    slow_rank, slow_from = draw.randrange(ranks), draw.choice([0, 0, steps // 2])

    lines = []
    for name, seconds in lengths.items():
        times = f"(rank == {slow_rank} && step >= {slow_from} ? {factor} : 1) * " if name == slow else ""
        lines.append(work(draw, name, f"{times}{seconds:.6f}"))
        if draw.random() < 0.35:
            lines.append(wait(draw, may_use_threads))
    if draw.random() < 0.4:
        seconds = log_uniform(draw, 0.3, longest_seconds)
        who = draw.choice(["1", f"rank == {draw.randrange(ranks)}"])
        lines.insert(draw.randint(0, len(lines)), f"if (step == {draw.randrange(steps)} && {who}) "
                     f"checkpoint({seconds:.3f}, {int(draw.random() < 0.3)});")
    ends = [wait(draw, may_use_threads)]
    if has_own_regions or draw.random() < 0.5:
        ends.insert(draw.randint(0, 1), "laggard_step();" if has_own_regions else "MPI_Pcontrol(1);")
    return around(lines + ends, steps, ranks, has_own_regions)


def make_steady(seed: int, ranks: int) -> Program:
    """Short, equal steps, whose processes the agent soon looks at only now and then. Late in the run one rank stalls,
    one has a further function for a while, and one runs a function in place of another that is as long."""
    draw = random.Random(seed)
    first, second, further, other = draw.sample(FUNCTIONS[:-1], 4)
    seconds = log_uniform(draw, 0.001, 0.005)
    steps = round(SECONDS_OF_STEADY_STEPS / (3 * seconds))

    def for_a_while(share: float) -> str:
        begin = draw.randrange(steps // 2, steps * 5 // 6)
        return f"rank == {draw.randrange(ranks)} && step >= {begin} && step <= {begin + int(share * steps)}"

    return around([f"{first}({2 * seconds:.6f}, 0);", "sum_up(0);",
                   f"if ({for_a_while(0.15)}) {other}({seconds:.6f}, 0); else {second}({seconds:.6f}, 0);",
                   f"if ({for_a_while(0.1)}) {further}({seconds:.6f}, {draw.randint(0, 1)});",
                   f"if ({for_a_while(0)}) checkpoint({log_uniform(draw, 0.15, 1.5):.3f}, {draw.randint(0, 1)});",
                   "meet(0);"], steps, ranks, has_own_regions=False)


def around(lines: list[str], steps: int, ranks: int, has_own_regions: bool) -> Program:
    body = "\n    ".join(lines)
    defined = "\n".join(f"FUNCTION({name}, {salt})" for salt, name in enumerate(FUNCTIONS))
    books = "\n  ".join(f'fprintf(books, "{name} %f\\n", spent_in_{name});' for name in FUNCTIONS)
    return Program(f"""{"#define OWN_REGIONS" * has_own_regions}
#include "books.h"
{defined}
int main(int count, char** words) {{
  int given;
  MPI_Init_thread(&count, &words, MPI_THREAD_SERIALIZED, &given);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  {f"laggard_init(rank, {ranks});" * has_own_regions}
  for (int step = 0; step < {steps}; ++step) {{
    {body}
  }}
  char path[32];
  sprintf(path, "books%d", rank);
  FILE* books = fopen(path, "w");
  {books}
  fprintf(books, "waited %f\\nhand_over %f\\n", waited, handed_over);
  fclose(books);
  return MPI_Finalize();
}}
""", ranks, has_own_regions)
