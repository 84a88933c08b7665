"""Has a PyTorch job record. Under `laggard run` every Python starts here: see bindings/mpi/python_path.cc.

It does nothing more until the program imports torch. A Python that ignores PYTHONPATH passes it on to its children. So
this file must load in any Python, even 2.7, and its types are in comments.
"""

import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any  # noqa: F401

_FOLDER = os.path.dirname(os.path.abspath(__file__))
_HOOKS = "_laggard_torch"
# Each module that is watched for, and the function of the hooks that gets it.
_WATCHED = {"torch": "install", "torch.distributed._functional_collectives": "install_functional",
            "torch._dynamo.eval_frame": "hide_from_compiler"}


def _hooks():
    # type: () -> Any
    if _HOOKS not in sys.modules:
        from importlib import machinery, util
        spec = machinery.PathFinder.find_spec(_HOOKS, [_FOLDER])  # type: Any
        sys.modules[_HOOKS] = util.module_from_spec(spec)
        spec.loader.exec_module(sys.modules[_HOOKS])
    return sys.modules[_HOOKS]


class _Loader(object):
    """Stands in for a module's own loader until the module is run."""

    def __init__(self, loader):
        # type: (Any) -> None
        self._loader = loader

    def __getattr__(self, name):
        # type: (str) -> Any
        return getattr(object.__getattribute__(self, "_loader"), name)

    def exec_module(self, module):
        # type: (Any) -> None
        module.__loader__ = module.__spec__.loader = self._loader
        self._loader.exec_module(module)
        try:
            getattr(_hooks(), _WATCHED[module.__name__])(module)
        except Exception as error:
            sys.stderr.write("laggard: this PyTorch is not traced: %r\n" % error)
            _WATCHED.clear()


class _Finder(object):
    def find_spec(self, name, path=None, target=None):
        # type: (str, Any, Any) -> Any
        if name not in _WATCHED:
            return None
        finders = sys.meta_path  # type: Any
        for finder in finders[finders.index(self) + 1:]:
            spec = finder.find_spec(name, path, target) if hasattr(finder, "find_spec") else None
            if spec is not None:
                if spec.loader is not None:
                    spec.loader = _Loader(spec.loader)
                return spec
        return None


def _restore_python_path():
    # type: () -> None
    first, colon, users = os.environ.get("PYTHONPATH", "").partition(":")
    if os.path.abspath(first) != _FOLDER:
        return
    if colon or first.endswith("/"):
        os.environ["PYTHONPATH"] = users
    else:
        del os.environ["PYTHONPATH"]


def _run_hidden_sitecustomize():
    # type: () -> None
    """The user's or the system's own one takes this module's place, as if this had never been on the path."""
    sys.path[:] = [folder for folder in sys.path if os.path.abspath(folder) != _FOLDER]
    this = sys.modules.pop(__name__)  # noqa: F841  # Python 2 empties a module that nobody holds.
    # If there is none, this raises just what Python expects where there is none.
    __import__(__name__)


if sys.version_info >= (3, 8):
    sys.meta_path.insert(0, _Finder())
_restore_python_path()
_run_hidden_sitecustomize()
