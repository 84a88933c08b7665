// Every MPI call in which a process can wait for another, and those that start communication. The
// file that includes this list defines:
//
//   COLLECTIVE(Name, name, arguments, forms)     may end a step; its last argument is the communicator
//   POLL(Name, name, arguments, found)           its argument `found` says whether anything had come,
//                                                or is NONE
//   WAIT(Name, name, arguments, strings, forms)  any other call
//
// `arguments` counts those of the C call, and `strings` those of them that are text. `forms` is BOTH
// if the call also has a form for large counts, and else ONE.

#define EACH_COLLECTIVE(AS) \
  AS(Allgather, allgather, 7, BOTH) \
  AS(Allgatherv, allgatherv, 8, BOTH) \
  AS(Allreduce, allreduce, 6, BOTH) \
  AS(Alltoall, alltoall, 7, BOTH) \
  AS(Alltoallv, alltoallv, 9, BOTH) \
  AS(Alltoallw, alltoallw, 9, BOTH) \
  AS(Barrier, barrier, 1, ONE) \
  AS(Bcast, bcast, 5, BOTH) \
  AS(Exscan, exscan, 6, BOTH) \
  AS(Gather, gather, 8, BOTH) \
  AS(Gatherv, gatherv, 9, BOTH) \
  AS(Neighbor_allgather, neighbor_allgather, 7, BOTH) \
  AS(Neighbor_allgatherv, neighbor_allgatherv, 8, BOTH) \
  AS(Neighbor_alltoall, neighbor_alltoall, 7, BOTH) \
  AS(Neighbor_alltoallv, neighbor_alltoallv, 9, BOTH) \
  AS(Neighbor_alltoallw, neighbor_alltoallw, 9, BOTH) \
  AS(Reduce, reduce, 7, BOTH) \
  AS(Reduce_scatter, reduce_scatter, 6, BOTH) \
  AS(Reduce_scatter_block, reduce_scatter_block, 6, BOTH) \
  AS(Scan, scan, 6, BOTH) \
  AS(Scatter, scatter, 8, BOTH) \
  AS(Scatterv, scatterv, 9, BOTH)
EACH_COLLECTIVE(COLLECTIVE)

POLL(Improbe, improbe, 6, 3)
POLL(Iprobe, iprobe, 5, 3)
POLL(Parrived, parrived, 3, 2)
POLL(Request_get_status, request_get_status, 3, 1)
POLL(Request_get_status_all, request_get_status_all, 4, 2)
POLL(Request_get_status_any, request_get_status_any, 5, 3)
POLL(Request_get_status_some, request_get_status_some, 5, 2)
POLL(Test, test, 3, 1)
POLL(Testall, testall, 4, 2)
POLL(Testany, testany, 5, 3)
POLL(Testsome, testsome, 5, 2)
POLL(Win_sync, win_sync, 1, NONE)
POLL(Win_test, win_test, 2, 1)

// Each can also be started, or set up as a persistent one, which is collective itself.
#define OTHER_FORMS(Name, name, arguments, forms)           \
  WAIT(I##name, i##name, BOOST_PP_INC(arguments), 0, forms) \
  WAIT(Name##_init, name##_init, BOOST_PP_ADD(arguments, 2), 0, forms)
EACH_COLLECTIVE(OTHER_FORMS)

// Point to point
WAIT(Bsend, bsend, 6, 0, BOTH)
WAIT(Ibsend, ibsend, 7, 0, BOTH)
WAIT(Imrecv, imrecv, 5, 0, BOTH)
WAIT(Irecv, irecv, 7, 0, BOTH)
WAIT(Irsend, irsend, 7, 0, BOTH)
WAIT(Isend, isend, 7, 0, BOTH)
WAIT(Isendrecv, isendrecv, 12, 0, BOTH)
WAIT(Isendrecv_replace, isendrecv_replace, 9, 0, BOTH)
WAIT(Issend, issend, 7, 0, BOTH)
WAIT(Mprobe, mprobe, 5, 0, ONE)
WAIT(Mrecv, mrecv, 5, 0, BOTH)
WAIT(Pready, pready, 2, 0, ONE)
WAIT(Pready_list, pready_list, 3, 0, ONE)
WAIT(Pready_range, pready_range, 3, 0, ONE)
WAIT(Probe, probe, 4, 0, ONE)
WAIT(Recv, recv, 7, 0, BOTH)
WAIT(Rsend, rsend, 6, 0, BOTH)
WAIT(Send, send, 6, 0, BOTH)
WAIT(Sendrecv, sendrecv, 12, 0, BOTH)
WAIT(Sendrecv_replace, sendrecv_replace, 9, 0, BOTH)
WAIT(Ssend, ssend, 6, 0, BOTH)

// Requests
WAIT(Start, start, 1, 0, ONE)
WAIT(Startall, startall, 2, 0, ONE)
WAIT(Wait, wait, 2, 0, ONE)
WAIT(Waitall, waitall, 3, 0, ONE)
WAIT(Waitany, waitany, 4, 0, ONE)
WAIT(Waitsome, waitsome, 5, 0, ONE)

// Emptying the buffers of buffered sends
WAIT(Buffer_detach, buffer_detach, 2, 0, BOTH)
WAIT(Buffer_flush, buffer_flush, 0, 0, ONE)
WAIT(Comm_detach_buffer, comm_detach_buffer, 3, 0, BOTH)
WAIT(Comm_flush_buffer, comm_flush_buffer, 1, 0, ONE)
WAIT(Session_detach_buffer, session_detach_buffer, 3, 0, BOTH)
WAIT(Session_flush_buffer, session_flush_buffer, 1, 0, ONE)

// Another session may follow, so this one does not end the recording.
WAIT(Session_finalize, session_finalize, 1, 0, ONE)

// Communicators
WAIT(Cart_create, cart_create, 6, 0, ONE)
WAIT(Cart_sub, cart_sub, 3, 0, ONE)
WAIT(Comm_create, comm_create, 3, 0, ONE)
WAIT(Comm_create_from_group, comm_create_from_group, 5, 1, ONE)
WAIT(Comm_create_group, comm_create_group, 4, 0, ONE)
WAIT(Comm_dup, comm_dup, 2, 0, ONE)
WAIT(Comm_dup_with_info, comm_dup_with_info, 3, 0, ONE)
WAIT(Comm_free, comm_free, 1, 0, ONE)
WAIT(Comm_idup, comm_idup, 3, 0, ONE)
WAIT(Comm_idup_with_info, comm_idup_with_info, 4, 0, ONE)
WAIT(Comm_set_info, comm_set_info, 2, 0, ONE)
WAIT(Comm_split, comm_split, 4, 0, ONE)
WAIT(Comm_split_type, comm_split_type, 5, 0, ONE)
WAIT(Dist_graph_create, dist_graph_create, 9, 0, ONE)
WAIT(Dist_graph_create_adjacent, dist_graph_create_adjacent, 10, 0, ONE)
WAIT(Graph_create, graph_create, 6, 0, ONE)
WAIT(Intercomm_create, intercomm_create, 6, 0, ONE)
WAIT(Intercomm_create_from_groups, intercomm_create_from_groups, 8, 1, ONE)
WAIT(Intercomm_merge, intercomm_merge, 3, 0, ONE)

// Other jobs
WAIT(Comm_accept, comm_accept, 5, 1, ONE)
WAIT(Comm_connect, comm_connect, 5, 1, ONE)
WAIT(Comm_disconnect, comm_disconnect, 1, 0, ONE)
WAIT(Comm_join, comm_join, 2, 0, ONE)
WAIT(Comm_spawn, comm_spawn, 8, 2, ONE)
WAIT(Comm_spawn_multiple, comm_spawn_multiple, 9, 2, ONE)
WAIT(Lookup_name, lookup_name, 3, 2, ONE)

// One-sided, from Accumulate to Win_wait
WAIT(Accumulate, accumulate, 9, 0, BOTH)
WAIT(Compare_and_swap, compare_and_swap, 7, 0, ONE)
WAIT(Fetch_and_op, fetch_and_op, 7, 0, ONE)
WAIT(Get, get, 8, 0, BOTH)
WAIT(Get_accumulate, get_accumulate, 12, 0, BOTH)
WAIT(Put, put, 8, 0, BOTH)
WAIT(Raccumulate, raccumulate, 10, 0, BOTH)
WAIT(Rget, rget, 9, 0, BOTH)
WAIT(Rget_accumulate, rget_accumulate, 13, 0, BOTH)
WAIT(Rput, rput, 9, 0, BOTH)
WAIT(Win_allocate, win_allocate, 6, 0, BOTH)
WAIT(Win_allocate_shared, win_allocate_shared, 6, 0, BOTH)
WAIT(Win_complete, win_complete, 1, 0, ONE)
WAIT(Win_create, win_create, 6, 0, BOTH)
WAIT(Win_create_dynamic, win_create_dynamic, 3, 0, ONE)
WAIT(Win_fence, win_fence, 2, 0, ONE)
WAIT(Win_flush, win_flush, 2, 0, ONE)
WAIT(Win_flush_all, win_flush_all, 1, 0, ONE)
WAIT(Win_flush_local, win_flush_local, 2, 0, ONE)
WAIT(Win_flush_local_all, win_flush_local_all, 1, 0, ONE)
WAIT(Win_free, win_free, 1, 0, ONE)
WAIT(Win_lock, win_lock, 4, 0, ONE)
WAIT(Win_lock_all, win_lock_all, 2, 0, ONE)
WAIT(Win_post, win_post, 3, 0, ONE)
WAIT(Win_set_info, win_set_info, 2, 0, ONE)
WAIT(Win_start, win_start, 3, 0, ONE)
WAIT(Win_unlock, win_unlock, 2, 0, ONE)
WAIT(Win_unlock_all, win_unlock_all, 1, 0, ONE)
WAIT(Win_wait, win_wait, 1, 0, ONE)

// Collective I/O. A process's independent I/O holds the others up, so it counts as work.
WAIT(File_close, file_close, 1, 0, ONE)
WAIT(File_open, file_open, 5, 1, ONE)
WAIT(File_preallocate, file_preallocate, 2, 0, ONE)
WAIT(File_seek_shared, file_seek_shared, 3, 0, ONE)
WAIT(File_set_atomicity, file_set_atomicity, 2, 0, ONE)
WAIT(File_set_info, file_set_info, 2, 0, ONE)
WAIT(File_set_size, file_set_size, 2, 0, ONE)
WAIT(File_set_view, file_set_view, 6, 1, ONE)
WAIT(File_sync, file_sync, 1, 0, ONE)
#define READ_AND_WRITE(i, how, arguments, forms)                          \
  WAIT(File_##i##read_##how, file_##i##read_##how, arguments, 0, forms) \
  WAIT(File_##i##write_##how, file_##i##write_##how, arguments, 0, forms)
READ_AND_WRITE(i, all, 5, BOTH)
READ_AND_WRITE(i, at_all, 6, BOTH)
READ_AND_WRITE(, all, 5, BOTH)
READ_AND_WRITE(, all_begin, 4, BOTH)
READ_AND_WRITE(, all_end, 3, ONE)
READ_AND_WRITE(, at_all, 6, BOTH)
READ_AND_WRITE(, at_all_begin, 5, BOTH)
READ_AND_WRITE(, at_all_end, 3, ONE)
READ_AND_WRITE(, ordered, 5, BOTH)
READ_AND_WRITE(, ordered_begin, 4, BOTH)
READ_AND_WRITE(, ordered_end, 3, ONE)

#undef COLLECTIVE
#undef POLL
#undef WAIT
