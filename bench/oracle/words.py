"""Reads the figures and sentences of a report back."""

import re

NS_OF_UNIT = {"ns": 1, "µs": 1e3, "us": 1e3, "ms": 1e6, "s": 1e9, "min": 6e10, "h": 3.6e12}
# What a letter in braces stands for in the pattern of a sentence.
FIELDS = {"D": r"[\d,.]+ (?:ns|µs|us|ms|s|min|h)\b", "P": r"<?[\d,.]+%", "N": r"\d[\d,]*(?:\.\d+)?",
          "R": r"(?!steps?\b)[a-z][a-z_0-9]*",
          "L": r"[\d,.]+ (?:steps?|µs|ms|s|min)\b", "S": r"steps? [\d-]+(?: \([^)]*\))?|[\d:.]+(?: to [\d:.]+)?"}


def pattern(text: str) -> re.Pattern[str]:
    """{D} is a duration, {P} a percentage, {N} a number, {R} a region, {L} a length in steps or time, and {S} some
    steps. Each becomes a group."""
    return re.compile(re.sub(r"\{([A-Z])\}", lambda field: f"({FIELDS[str(field[1])]})", text))


def number(text: str) -> float:
    """Nanoseconds for a duration, and a fraction for a percentage."""
    digits, _, unit = text.replace(",", "").lstrip("<").partition(" ")
    return float(digits[:-1]) / 100 if digits.endswith("%") else float(digits) * NS_OF_UNIT.get(unit, 1)


def first_duration(text: str) -> float:
    found = pattern("{D}").search(text)
    return number(found[1]) if found else 0


def sentences(text: str) -> list[str]:
    return [sentence for sentence in re.split(r"(?<=[^.]\.) (?=[A-Z])", " ".join(text.split())) if sentence]
