# C++ templates were named after their return types

**Found by** an independent test of the MPI library.

**How it showed** All that return `std::enable_if_t<(dim < 3)>` were one region, `std::enable_if`, which the report blamed. So were those that
return `decltype(auto)`, and all methods of a template in the namespace `operators`.

**Cause** The name was cut from the whole demangled text by counting brackets, but a return type can hold any expression. And any word that
began with `operator` was taken for one.

**Fix** Only the symbol's shortest valid start is demangled, which has no return type or arguments. Signs in a class's arguments are no brackets.

**Test** `tests/bugs/function_names/cxx_templates_are_named_after_return_types.py` and `FunctionName.NoReturnTypeOrScopeTakesItsPlace`, which failed before.
