# A sandbox for published code

**Problem.** After one "yes", any edition could read every file of its volunteer, the peer's key too.

## Options

| | |
| --- | --- |
| Namespaces, as bubblewrap makes them | They hide sockets on any kernel. But Ubuntu refuses them to unprivileged programs, and so does a container. |
| A container | It needs root, or a daemon, and a GPU toolkit. |
| **Landlock, by `go-landlock`** | It needs nothing, and works in a container. Only its ninth version closes sockets that have a path. Before that, a user's service manager starts anything for whoever dials it, so the volunteer is told, and must agree. |

The binary starts itself again with a policy, confines itself, drops root's capabilities, and becomes the script.

## Three ways around it, which are closed

1. **The peer opens any file that a request names.** Code could have had it average the key, or decode a result over a diary. So a *gatehouse* stands between them, which passes only descriptors on.
   It checks how each was opened, as Landlock lets anybody have one with `O_PATH`, and the peer would have opened that again. Each file that a reply names is linked into a folder that the code can only read, for as long as the peer keeps it.
2. **The launcher goes back into folders that the code can write.** It unpacks through `os.Root`, and asks an environment's Python about its packages only in the sandbox. Which Python that is, and so what may be read, is noted outside the environment.
3. **A shared cache.** A package that was changed in uv's cache would run in the user's next environment. The code has a home of its own, so each folder downloads its packages once for itself.

Only `uv venv` runs outside, as it must find the user's Python. It reads none of the run's files, and takes nothing but a version.
At first it refused only paths. A second reader saw that uv also takes a bare word for a folder: an edition that asked for the Python `cache` had the `cache/bin/python` that an earlier one had written run outside.

**Wrong guess:** that files and signals could be restricted in two calls. The second layer forbade all renaming between folders, and uv failed.

## Costs and limits

- Parcels cross one more socket. That was not timed.
- A result that the peer has only in memory is copied to `/dev/shm`. That concerns clients that do not check sums, and machines with several trainers.
- Landlock does not cover `chmod`, `utime` or `stat`. `/dev/shm` is shared with the user's other programs.
- CUDA writes its threads' names in `/proc`. Root could reach the kernel's settings that way, so under root only the script's first process may.
- An archive's script is the organiser's own, and is not confined.

**Tests.** `test_sandbox.py` aims a package's build and a script at a planted file, the key, a state, a socket and a process, with and without the sandbox, and then through the peer.
