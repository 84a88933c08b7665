// Compiles only if the MPI library's list of calls agrees with this MPI's own declarations. The
// test includes this file before the lines of that list which this MPI has, with large counts as
// calls apart.
#include <mpi.h>

#include <tuple>
#include <type_traits>

template <typename Type>
struct IsText : std::is_same<std::remove_cv_t<Type>, char> {};
template <typename Type>
struct IsText<Type*> : IsText<Type> {};

template <typename Function>
struct Arguments;

template <typename... Types>
struct Arguments<int(Types...)> {
  static_assert(((std::is_pointer_v<Types> || std::is_integral_v<Types>)&&...));
  static constexpr int kCount = sizeof...(Types);
  static constexpr int kStrings = (IsText<Types>::value + ... + 0);
  template <int kIndex>
  using At = std::tuple_element_t<kIndex, std::tuple<Types..., int*>>;
};

#define WAIT(Name, name, arguments, strings, forms)                      \
  static_assert(Arguments<decltype(MPI_##Name)>::kCount == (arguments)); \
  static_assert(Arguments<decltype(MPI_##Name)>::kStrings == (strings));
#define COLLECTIVE(Name, name, arguments, forms) \
  WAIT(Name, name, arguments, 0, forms)          \
  static_assert(std::is_same_v<Arguments<decltype(MPI_##Name)>::At<(arguments)-1>, MPI_Comm>);
#define POLL(Name, name, arguments, found) \
  WAIT(Name, name, arguments, 0, ONE)      \
  static_assert(std::is_same_v<Arguments<decltype(MPI_##Name)>::At<found>, int*>);
#define NONE 1
