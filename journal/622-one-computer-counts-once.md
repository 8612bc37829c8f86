# A computer counts once

**Problem.** Production asks for two disks and two computations, and counted keys. Two peers on one computer, or a volunteer beside the archive, passed for two. [That needs no liar](bugs/two-peers-on-one-computer-pass-for-two.md).

**The rule.** Each report marks its computer, by the ID of the kernel's boot ([and since by more](1051-marks-that-a-container-cannot-change.md)), hashed with the run's name. In production these count computers:

| | How |
| --- | --- |
| A commit's disks | Of a stage's seats on one computer only the best has a disk. All else that counts disks then follows: the three copies, witnesses, the deposit, and the wait with its cure. |
| A checkpoint | Its checker is drawn from another computer. Without one it is `single`: one machine, twice. |
| An export | An archive's audit is no second computation if the record names its computer. That uses a second mark, which outlasts a boot. |
| Deletions and custodians | Two others that stay are two computers, and custodians are spread over them. |
| A plan | A stage on one computer is as flawed as a stage of one. |

## Options

- **Admit one peer for each computer.** It is one check. But the organiser's own volunteer beside the archive is ordinary, and a second peer does no harm in a stage of twenty.
- **`/etc/machine-id`.** Rented machines of one image share it, and containers on one host do not. It is wrong both ways.
- **Count the leader's own computer like any other.** Production could then not be rehearsed on one machine, which is how its rules are checked. So at a loopback address, which no other computer can reach, each peer stands for a computer. At any other, each network namespace on the leader's kernel does, unless it is a container's.

## What remains

**A virtual machine passes for a computer.** Assume that a peer knows only what its kernel shows, and that two computers may share a public address. Two on one host and two on two hosts show their guests the same, as a hypervisor is built to. The second pair must count, so the first does.
So it is with two computers whose folders are on one network disk.
Containers count once. At first those on the leader's kernel did not, as I thought that they look like a rehearsal. [They do not](730-attacking-the-answers.md).

Outside Linux the mark is the host's name. Two machines of one name count once, which can only make a stage wait.

**Tests.** `TestTwoPeersOnOneComputerWaitForAnother` on real processes, `computers_test.go` in the conductor, and `TestPeersOnOneComputerAreOneComputation`. The simulator's machines have one peer each.
