# A server that trickled held a trainer for good

**Fixed.** HANG

**Found** by a model comparing the code with its libraries' documents.

**It showed** as a read that still waited after 260 s. A silent server got 233 s, not 30.

**Cause.** urllib3 times each read of the socket, and the patience counted only the pauses between requests.

**Fix.** A request has 20 s, and a second more for each kilobyte that has come. Its time counts against the patience.

**Test.** `test_a_server_that_trickles_or_is_silent_is_given_up`.

**Cost.** A thread for each request. One whose headers trickle stays until its server ends.
