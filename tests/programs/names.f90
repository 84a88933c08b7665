! Each rank names its regions in another order and with other padding, from several OpenMP threads.
program names
  use, intrinsic :: iso_fortran_env, only: int64
  use laggard
  implicit none
  character(len=400) :: padded
  integer :: ice, halo, step, status

  call laggard_set("group   ", "sea  ")
  call laggard_init()
  padded = "sea ice"
  if (laggard_rank() == 0) then
    ice = laggard_region(padded)
    halo = laggard_region("halo", LAGGARD_WAIT)
  else
    halo = laggard_region("halo  ", LAGGARD_WAIT)
    ice = laggard_region(padded(1:7))
    call laggard_add(laggard_region(repeat("x", 255)), 3_int64)
  end if
  if (laggard_region(repeat("x", 256)) /= LAGGARD_INVALID) error stop

  do step = 7001, 7002
    !$omp parallel num_threads(4)
    call laggard_add(laggard_region(padded), 1000_int64 + laggard_rank())
    !$omp end parallel
    call laggard_add(halo, 0.25d0)
    call laggard_add(ice, -1d0, status)
    if (status /= LAGGARD_INVALID) error stop
    call laggard_step(label=step)
  end do
  call laggard_finish()
end program
