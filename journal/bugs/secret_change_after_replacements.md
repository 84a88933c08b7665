# Changing the secret after two replacements left all stores recovering

**Found by** an independent test of the stores and the operator's tools.

**How it showed** Both replacements counted as empty again, and shunned each other.

**Cause** Only the roster says that a replacement is complete, and it is removed for a new secret.

**Fix** A replacement now writes its roster before any run. So a folder with runs and no roster has had it removed, and
is no empty one. That needs no new flag, and holds for earlier releases' folders.

**Test** `tests/bugs/stores/secret_change_after_replacements.py`.
