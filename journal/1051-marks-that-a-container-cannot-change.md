# Marks that a container cannot change

**Problem.** [A computer was known by its kernel's boot ID](622-one-computer-counts-once.md). LXC, Incus and systemd-nspawn mount one of their own over it, so two containers passed for two disks. Across a reboot only the host's name, machine ID and network told, and each container has its own.

**While both are up,** the mark is the ID of the kernel's one file system of anonymous files, which `fstatfs` gives for any `memfd`. It is drawn at boot, and no namespace divides it.

**Across boots,** the marks are the disks' world-wide names or serial numbers, which `/sys/block` shows in containers too. Where there are none, it is the make of the processor and board. Any mark in common makes two computers one. Only the question whether an audit is a second computation asks that, so a false match costs a `--step` or another volunteer, and holds up no step.

## Options

- **Detect the mount, and count all such containers as one.** A run of rented LXC containers would never commit.
- **The time of the boot.** lxcfs and time namespaces change it.
- **The board's UUID.** Only root may read it.

## What remains

Before Linux 5.13, and in a sandbox with a kernel of its own, there is only the boot ID. So it is for a peer of 0.3.0, or one whose service may not make a `memfd`. Such a peer is still one with all that show its boot ID.

The first version counted by the new mark alone wherever there was one. A model testing it found that a filtered service and a volunteer beside it then passed for two. The leader now joins all that share either mark.
