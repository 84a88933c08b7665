# Transport, messages and libraries

**Problem.** Clusters are shared, so each connection must prove that it knows a secret, by a
standard handshake. There can be 10,000 agents, and 272 GB of rows cross the wire in one full run.

| Option | Why not, or why |
|---|---|
| gRPC | Its threads and streams do not fit state machines that a simulation can drive, and its TLS wants certificates |
| ZeroMQ with CURVE | Key pairs to hand out, and queues and reconnects that we could not bound or see |
| Our own challenge and response | Not a standard handshake, and no protection after it |
| Asio and TLS 1.3 with a pre-shared key | Chosen: one secret, no certificates, OpenSSL's handshake |

These were weighed on paper; only the last was built. Encryption was the worry. In a
profile of 2,560 steps at 32,768 ranks, libcrypto and libssl took 9.5% of all processor time, which
is about 1% of one core in a real-time run.

Messages are Protocol Buffers (lite): parsing is safe on any bytes, and the `.proto` files double as
the protocol's description. Rows travel inside them as one opaque field, as [packed
columns](pipeline-speed.md#rows-as-columns).

Protocols see the network as datagrams that may be lost, repeated or reordered. A broken connection
is then no event at all, and the simulation needs no model of TCP.

**What failed.** Setting `SSL_VERIFY_PEER` on the shared context made every handshake fail: OpenSSL
treats the key as a resumed session, and a verifying server wants a session context, which the
client then rejects. Verification is now set on the dialling side only, where it is needed: it stops
a server from answering with a certificate instead of the key.

`TCP_USER_TIMEOUT` is 5 s. Without it, Linux's retransmission back-off can leave a connection silent
for up to two minutes after a long partition has healed.
