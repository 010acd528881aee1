# Descriptors for storage, and clients that leave

**Problem.** With a hard limit of 1,024 descriptors, 510 idle connections to each port ended the node at its next history
file. Separately, a client that closed its sending side after a request got no response.

## Descriptors

Only the last option was built.

- Smaller connection tables alone do not bound channel peers and dials, whose number strangers can raise.
- A semaphore over all sockets needs a permit in every connection type, the ledger client's included.
- Spare descriptors that storage closes before each `open` race with the other threads' `accept`.
- The transport moves every new socket to a descriptor of 64 or above with `F_DUPFD_CLOEXEC`. The kernel then keeps the
  count, and the ledger gets the same protection. The two tables also shrink with the limit, so that idle connections leave
  room for peers.

## Half-closed clients

hyper's `half_close` alone would have been a new fault. A client that has closed its socket looks like one that has
half-closed it, so 512 abandoned long polls or quiet event streams would hold every protected slot. A second future now
watches the socket: the end of input makes the connection evictable, and a reset of a keepalive probe ends it.
