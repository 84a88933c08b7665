"""Finds the processes and shared memory of one command that a test started."""

import contextlib
import os
from pathlib import Path


def words_of(pid):
    """Empty once the process has ended."""
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes().decode().split("\0")[:-1]
    except OSError:
        return []


def has_closed_its_files(pid):
    """A dying process loses its command line first, and its locks only once its memory is freed."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] in "ZX"
    except OSError:
        return True


def children_of(pid):
    """The command line of each child."""
    try:
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return {}
    return {int(child): words for child in children if (words := words_of(child))}


def descendants_of(pid):
    found = children_of(pid)
    for child in list(found):
        found |= descendants_of(child)
    return found


def roles_of(pid, role):
    return [process for process, words in descendants_of(pid).items() if words[1:2] == [role]]


def coordinator_of(pid):
    """None while there is none. The standby has the same command line, but no pipe for messages."""
    for child, words in children_of(pid).items():
        with contextlib.suppress(OSError):
            if words[1:2] == ["run"] and os.readlink(f"/proc/{child}/fd/1").startswith("/memfd:") \
                    and Path(f"/proc/{child}/fd/2").is_fifo():
                return child
    return None


def rings_of(pid):
    """The folder that the first agent watches."""
    words = words_of(roles_of(pid, "agent")[0])
    return Path(words[words.index("--rings") + 1])
