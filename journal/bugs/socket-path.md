# The trainer lost its peer's socket in a deep folder, or after a `chdir`

**Fixed.** CRASH

**Found by** the review of `394f3b0`.

The client kept a relative path, or was given an absolute one that is too long for a socket's address.

**The fix.** It keeps the absolute path. One that is too long is reached through the folder's descriptor on Linux, and by its relative path elsewhere, which is untested.

**Tests.** `test_a_script_finds_its_peer_in_a_deep_folder_and_after_a_change_of_folder`.

**Cost.** None.
