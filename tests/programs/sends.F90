! In each of three steps, rank r of two sends (r + 1) * 11,111 integers, and states that it has 500 + r cells.
program sends
  use, intrinsic :: iso_fortran_env, only: int64
  use laggard
#ifdef USE_MPI_F08
  use mpi_f08
  implicit none
  type(MPI_Request) :: request
#else
  use mpi
  implicit none
  integer :: request
#endif
  integer :: sent(22222) = 0, received(22222), rank, step, error

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Send_init(sent, 11000 * (rank + 1), MPI_INTEGER, 1 - rank, 0, MPI_COMM_WORLD, request, error)
  call laggard_count_set("cells  ", 400 + rank)
  call laggard_count_set(laggard_count("cells"), -1_int64, error)
  if (error /= LAGGARD_INVALID) error stop
  do step = 1, 3
    call MPI_Sendrecv(sent, 111 * (rank + 1), MPI_INTEGER, 1 - rank, 0, received, 222, MPI_INTEGER, 1 - rank, 0, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
    call MPI_Start(request, error)
    call MPI_Recv(received, 22222, MPI_INTEGER, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    call laggard_count_add("cells", 60_int64)
    call laggard_count_add(laggard_count("cells"), 40)
    call laggard_step()
  end do
  call MPI_Request_free(request, error)
  call MPI_Finalize(error)
end program
