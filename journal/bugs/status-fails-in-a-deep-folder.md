# `status` and the Go client could not reach a peer in a deep folder

**Fixed.** PROMISE

**Found by** a tester of the clients, by reading, and then shown on real processes.

**How it showed.** In a working folder whose path has over 80 bytes or so, a peer ran, but `swarmweave status` said that none answered.

**Cause.** The peer listens at a relative path. They dialled the absolute one, which no socket's address can hold.

**Fix.** Like the Python client, they dial through the open folder on Linux, and by a relative path elsewhere (`local.Dial`).

**Test.** `TestAPeerIsReachedInADeepFolder`. Only Linux has run it.

**Cost.** None.
