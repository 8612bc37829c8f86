# Published code

A volunteer needed the invite, the script, and the right packages, and only the first came from the run. Nothing could
deliver a fix to 640 machines.

## Where a bundle lives

| Option | For | Against |
| --- | --- | --- |
| A file in each coordinator's folder, as first weights are | Any size | It must be copied by hand to every coordinator, and into every backup. |
| Among the peers, as states are | Spares the coordinators' uplink | A newcomer needs the code before it has a seat, and the first has nobody to ask. |
| **In the ledger, in pieces of 128 kB** | Replicated, checked, backed up and restored already | It must be small. |

The limit of 4 MB makes at most 2.6 GB for 640 volunteers. The lock of `swarmweave[transformers]`, for all systems, is
76 kB before packing. The other two options were not built.

## How swarmweave gets into the environment

It is on no index, and asking one for its name could install a stranger's package. A wheel in the bundle has a binary for one
system, and is far over the limit. Copying the installed package fails for a volunteer who has only the binary.
So the binary embeds the Python package, and the two cannot differ in version. `uv pip compile` reads the extras from the embedded
`pyproject.toml`, and excludes the name itself.

## The order

Fetch, check, unpack, ask, install, and only then start the peer. Unpacking comes before the question so that the code can be read.
Installing comes after it, since building a package runs code. The peer comes last, as rounds would wait for its seat while torch downloads.
Consent is for the run's key and not for one version: a run that asked again at each change would lose everyone who is asleep.
There is no sandbox, and the question says so.

`--own-python` skips the installation, for machines that need their own build of torch. It is off because other versions may compute other numbers.

## Measured

One run, from a wheel with no Go on the path, with three coordinators on one busy machine and uv's cache full. Publishing took 2.0 s for two small files
and 2.1 s for 3.9 MB. With one coordinator killed, a volunteer went from fetching the larger bundle to starting its script in 2.2 s, with torch's 31 packages.
A coordinator restored from a backup served the same bundle.

## What went wrong

- uv compiles no bytecode by default, which left that to the first import, while the peer had a seat. It is now part of setting up.
- With an empty `PATH`, uv found no Python though one lay beside it: it passes over an environment's own. It is now given the one that this links to.
- `publish` straight after `coordinator &` found no socket yet. It now waits up to 10 s.
- `--disk-mb` adds the folder up for every file that grows. An environment's files would slow that, so `code/` does not count.
