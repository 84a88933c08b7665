! Ten rounds of calls on four ranks. test_calls.py has their sizes and partners.
program traffic
#ifdef USE_MPI_F08
  use mpi_f08
  implicit none
  type(MPI_Request) :: requests(2)
  type(MPI_Comm) :: half
  type(MPI_Datatype) :: items
#else
  use mpi
  implicit none
  integer :: requests(2), half, items
#endif
  double precision :: sent(100) = 0, received(100) = 0
  integer :: rank, round, error, twos(4) = 2, nines(4) = 9, places(4) = [0, 10, 20, 30]

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_split(MPI_COMM_WORLD, mod(rank, 2), rank, half, error)
  do round = 1, 10
    call MPI_Type_contiguous(round, MPI_DOUBLE_PRECISION, items, error)
    call MPI_Type_commit(items, error)
    call MPI_Irecv(received, 1, items, mod(rank + 3, 4), 0, MPI_COMM_WORLD, requests(1), error)
    call MPI_Isend(sent, 1, items, mod(rank + 1, 4), 0, MPI_COMM_WORLD, requests(2), error)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
    call MPI_Type_free(items, error)
    call MPI_Allreduce(MPI_IN_PLACE, received, 7, MPI_DOUBLE_PRECISION, MPI_SUM, half, error)
    call MPI_Alltoallv(MPI_IN_PLACE, nines, places, MPI_INTEGER, received, twos, places, MPI_DOUBLE_PRECISION, &
                       MPI_COMM_WORLD, error)
    call MPI_Sendrecv(sent, rank + 1, MPI_DOUBLE_PRECISION, 1 - rank / 2, 0, received, 4, MPI_DOUBLE_PRECISION, &
                      1 - rank / 2, 0, half, MPI_STATUS_IGNORE, error)
  end do
  call MPI_Finalize(error)
end program
