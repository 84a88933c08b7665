! Laggard's recorder for Fortran 2008. The rules of laggard.h apply, those on threads included.
!
!     use laggard
!     call laggard_init(rank, size)
!     do step = 1, steps
!       call laggard_begin("solve");  ...;  call laggard_end("solve")
!       call laggard_step(label=step)
!     end do
!     call laggard_finish()
!
! A region is given by its name, or faster by the number that laggard_region returns. Blanks at the
! end of a name do not count. So it is with a count and laggard_count.
module laggard
  use, intrinsic :: iso_c_binding
  implicit none
  private

  public :: laggard_init, laggard_rank, laggard_region, laggard_begin, laggard_begin_lasting
  public :: laggard_end, laggard_outside, laggard_add, laggard_label, laggard_step
  public :: laggard_step_within, laggard_finish, laggard_set, laggard_size
  public :: laggard_count, laggard_count_set, laggard_count_add, laggard_neighbours

  integer, parameter, public :: LAGGARD_WORK = 0, LAGGARD_WAIT = 1, LAGGARD_UNDECIDED = 3
  integer, parameter, public :: LAGGARD_OK = 0, LAGGARD_OFF = -1, LAGGARD_INVALID = -2, &
                                LAGGARD_FULL = -3, LAGGARD_TAKEN = -4, LAGGARD_SYSTEM = -5

  integer, parameter :: max_name_bytes = 255

  type, bind(C) :: options
    type(c_ptr) :: folder = c_null_ptr
    integer(c_int32_t) :: rank = -1, size = 0
    integer(c_int64_t) :: ring_bytes = 0
    integer(c_int32_t) :: sum_steps = 0, max_regions = 0, name_bytes = 0, patient = 0
  end type

  interface laggard_begin
    subroutine begin_number(region) bind(C, name="laggard_begin")
      import
      integer(c_int), value :: region
    end subroutine
    module procedure begin_name
  end interface

  interface laggard_end
    subroutine end_number(region) bind(C, name="laggard_end")
      import
      integer(c_int), value :: region
    end subroutine
    module procedure end_name
  end interface

  interface laggard_begin_lasting
    subroutine begin_lasting_number(region) bind(C, name="laggard_begin_lasting")
      import
      integer(c_int), value :: region
    end subroutine
    module procedure begin_lasting_name
  end interface

  interface laggard_outside
    subroutine outside_number(region) bind(C, name="laggard_outside")
      import
      integer(c_int), value :: region
    end subroutine
    module procedure outside_name
  end interface

  ! Takes 64-bit integer nanoseconds, or double precision seconds.
  interface laggard_add
    module procedure add_ns, add_seconds, add_ns_to_name, add_seconds_to_name
  end interface

  ! Both take a 32-bit or a 64-bit integer.
  interface laggard_count_set
    module procedure count_set_int64, count_set_int32, count_set_name_int64, count_set_name_int32
  end interface

  interface laggard_count_add
    module procedure count_add_int64, count_add_int32, count_add_name_int64, count_add_name_int32
  end interface

  interface laggard_label
    subroutine label_int64(label) bind(C, name="laggard_label")
      import
      integer(c_int64_t), value :: label
    end subroutine
    module procedure label_int32
  end interface

  interface laggard_step
    subroutine step_unlabelled() bind(C, name="laggard_step")
    end subroutine
    module procedure step_int32, step_int64
  end interface

  interface
    integer(c_int) function laggard_rank() bind(C)
      import
    end function

    integer(c_int) function laggard_size() bind(C)
      import
    end function

    subroutine laggard_step_within() bind(C)
    end subroutine

    subroutine laggard_finish() bind(C)
    end subroutine

    integer(c_int) function c_init(chosen) bind(C, name="laggard_init_with")
      import
      type(options), intent(in) :: chosen
    end function

    integer(c_int) function c_set(name, value) bind(C, name="laggard_set")
      import
      character(kind=c_char), intent(in) :: name(*), value(*)
    end function

    integer(c_int) function c_region(name, kind) bind(C, name="laggard_region")
      import
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: kind
    end function

    integer(c_int) function c_add(region, ns) bind(C, name="laggard_add")
      import
      integer(c_int), value :: region
      integer(c_int64_t), value :: ns
    end function

    integer(c_int) function c_count(name) bind(C, name="laggard_count")
      import
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int) function c_count_set(count, n) bind(C, name="laggard_count_set")
      import
      integer(c_int), value :: count
      integer(c_int64_t), value :: n
    end function

    integer(c_int) function c_neighbours(region, ranks, count) bind(C, name="laggard_neighbours")
      import
      integer(c_int), value :: region, count
      integer(c_int), intent(in) :: ranks(*)
    end function

    integer(c_int) function c_count_add(count, n) bind(C, name="laggard_count_add")
      import
      integer(c_int), value :: count
      integer(c_int64_t), value :: n
    end function
  end interface

contains

  ! Without a size, rank and size come from the variables that mpirun or srun set.
  subroutine laggard_init(rank, size, sum_steps, status)
    integer, intent(in), optional :: rank, size, sum_steps
    integer, intent(out), optional :: status
    type(options) :: chosen
    integer :: outcome

    if (present(rank)) chosen%rank = rank
    if (present(size)) chosen%size = size
    if (present(sum_steps)) chosen%sum_steps = sum_steps
    outcome = c_init(chosen)
    if (present(status)) status = outcome
  end subroutine

  subroutine laggard_set(name, value, status)
    character(*), intent(in) :: name, value
    integer, intent(out), optional :: status
    integer :: outcome

    outcome = c_set(trim(name) // c_null_char, trim(value) // c_null_char)
    if (present(status)) status = outcome
  end subroutine

  ! Copies the name by hand, because trim() would allocate.
  recursive subroutine terminate(name, terminated)
    character(*), intent(in) :: name
    character(kind=c_char), intent(out) :: terminated(max_name_bytes + 2)
    integer :: i, length

    length = min(len_trim(name), max_name_bytes + 1)  ! One byte too many gets it refused.
    do i = 1, length
      terminated(i) = name(i:i)
    end do
    terminated(length + 1) = c_null_char
  end subroutine

  ! `recursive` keeps the copy of the name on the stack of each thread.
  recursive integer function laggard_region(name, kind) result(region)
    character(*), intent(in) :: name
    integer, intent(in), optional :: kind
    character(kind=c_char) :: terminated(max_name_bytes + 2)
    integer :: chosen_kind

    call terminate(name, terminated)
    chosen_kind = LAGGARD_WORK
    if (present(kind)) chosen_kind = kind
    region = c_region(terminated, int(chosen_kind, c_int))
  end function

  subroutine begin_name(name, kind)
    character(*), intent(in) :: name
    integer, intent(in), optional :: kind
    call begin_number(int(laggard_region(name, kind), c_int))
  end subroutine

  subroutine begin_lasting_name(name, kind)
    character(*), intent(in) :: name
    integer, intent(in), optional :: kind
    call begin_lasting_number(int(laggard_region(name, kind), c_int))
  end subroutine

  subroutine outside_name(name, kind)
    character(*), intent(in) :: name
    integer, intent(in), optional :: kind
    call outside_number(int(laggard_region(name, kind), c_int))
  end subroutine

  subroutine end_name(name)
    character(*), intent(in) :: name
    call end_number(int(laggard_region(name), c_int))
  end subroutine

  subroutine add_ns(region, ns, status)
    integer, intent(in) :: region
    integer(c_int64_t), intent(in) :: ns
    integer, intent(out), optional :: status
    integer :: outcome

    outcome = c_add(int(region, c_int), ns)
    if (present(status)) status = outcome
  end subroutine

  subroutine add_seconds(region, seconds, status)
    integer, intent(in) :: region
    real(c_double), intent(in) :: seconds
    integer, intent(out), optional :: status
    integer(c_int64_t) :: ns

    ns = -1  ! Refused, like everything that does not convert.
    ! Comparing a NaN would trap, so its exponent's bits tell it.
    if (ibits(transfer(seconds, ns), 52, 11) /= 2047) then
      if (seconds >= 0 .and. seconds < 1d9) ns = int(seconds * 1d9 + 0.5d0, c_int64_t)
    end if
    call add_ns(region, ns, status)
  end subroutine

  subroutine add_ns_to_name(name, ns, status)
    character(*), intent(in) :: name
    integer(c_int64_t), intent(in) :: ns
    integer, intent(out), optional :: status
    call add_ns(laggard_region(name), ns, status)
  end subroutine

  subroutine add_seconds_to_name(name, seconds, status)
    character(*), intent(in) :: name
    real(c_double), intent(in) :: seconds
    integer, intent(out), optional :: status
    call add_seconds(laggard_region(name), seconds, status)
  end subroutine

  recursive integer function laggard_count(name) result(count)
    character(*), intent(in) :: name
    character(kind=c_char) :: terminated(max_name_bytes + 2)

    call terminate(name, terminated)
    count = c_count(terminated)
  end function

  ! Without ranks, the wait is for all.
  subroutine laggard_neighbours(region, ranks, status)
    integer, intent(in) :: region
    integer(c_int), intent(in), optional, contiguous :: ranks(:)
    integer, intent(out), optional :: status
    integer(c_int), parameter :: everyone = -1, none(1) = 0
    integer :: outcome

    if (present(ranks)) then
      outcome = c_neighbours(int(region, c_int), ranks, size(ranks, kind=c_int))
    else
      outcome = c_neighbours(int(region, c_int), none, everyone)
    end if
    if (present(status)) status = outcome
  end subroutine

  subroutine count_set_int64(count, n, status)
    integer, intent(in) :: count
    integer(c_int64_t), intent(in) :: n
    integer, intent(out), optional :: status
    integer :: outcome

    outcome = c_count_set(int(count, c_int), n)
    if (present(status)) status = outcome
  end subroutine

  subroutine count_set_int32(count, n, status)
    integer, intent(in) :: count
    integer(c_int32_t), intent(in) :: n
    integer, intent(out), optional :: status
    call count_set_int64(count, int(n, c_int64_t), status)
  end subroutine

  subroutine count_set_name_int64(name, n, status)
    character(*), intent(in) :: name
    integer(c_int64_t), intent(in) :: n
    integer, intent(out), optional :: status
    call count_set_int64(laggard_count(name), n, status)
  end subroutine

  subroutine count_set_name_int32(name, n, status)
    character(*), intent(in) :: name
    integer(c_int32_t), intent(in) :: n
    integer, intent(out), optional :: status
    call count_set_int32(laggard_count(name), n, status)
  end subroutine

  subroutine count_add_int64(count, n, status)
    integer, intent(in) :: count
    integer(c_int64_t), intent(in) :: n
    integer, intent(out), optional :: status
    integer :: outcome

    outcome = c_count_add(int(count, c_int), n)
    if (present(status)) status = outcome
  end subroutine

  subroutine count_add_int32(count, n, status)
    integer, intent(in) :: count
    integer(c_int32_t), intent(in) :: n
    integer, intent(out), optional :: status
    call count_add_int64(count, int(n, c_int64_t), status)
  end subroutine

  subroutine count_add_name_int64(name, n, status)
    character(*), intent(in) :: name
    integer(c_int64_t), intent(in) :: n
    integer, intent(out), optional :: status
    call count_add_int64(laggard_count(name), n, status)
  end subroutine

  subroutine count_add_name_int32(name, n, status)
    character(*), intent(in) :: name
    integer(c_int32_t), intent(in) :: n
    integer, intent(out), optional :: status
    call count_add_int32(laggard_count(name), n, status)
  end subroutine

  subroutine label_int32(label)
    integer(c_int32_t), intent(in) :: label
    call label_int64(int(label, c_int64_t))
  end subroutine

  subroutine step_int32(label)
    integer(c_int32_t), intent(in) :: label
    call step_int64(int(label, c_int64_t))
  end subroutine

  subroutine step_int64(label)
    integer(c_int64_t), intent(in) :: label
    call label_int64(label)
    call step_unlabelled()
  end subroutine

end module
