# Nobody at the controls

**Problem.** Five scripted trials of ordinary events left `009f696a` waiting for a person. A wait is a bug unless only a person has the evidence. The first four were run again on real processes, once each, before the new step was wired in.

| Trial | Now |
| --- | --- |
| The archive is lost, a stage falls to two, and newcomers come | It goes on, after a gap of 21.5 s with two aborted steps. An earlier change ended this. |
| One of three coordinators is lost, and a second restarts | It goes on, after 14.3 s. No step aborted in the whole trial, which ran with 12 volunteers in place of 28. |
| The invite expires | The default no longer does. One that was given an end must keep it, and `status` warns before and after. |
| An archive's script misses 1,100 steps | Training goes on, and exports wait: see below. |
| All coordinators reboot while half of a stage leaves | It waits: see below. |

## One of three is gone, and a second restarts

Two logs of three may miss a receipt if one is old. But a member that runs has its log in memory, and one that stops can leave a note in its machine's memory of where its log ends. Its next start takes the note away.
So a note that fits shows that nothing has run on from that disk, and a majority of such logs holds all that was confirmed. As with [the memo](420-a-roll-call-for-each-era.md), it counts for a minute, and not for copied files. The roll call still follows.

After a crash or a reboot there is no note, and [the old argument](bugs/two-of-three-wait-after-a-restart.md) holds. To go on by the roll call alone would give three coordinators only a lone one's protection whenever one is away. Five have no such wait.

## Two waits that stay

[A second reading](801-waits-that-end.md) bore the first argument out, and ended the second wait for pipelines.

**A missed audit.** To check step *n*, the script needs every result since its last state. Volunteers' disks are finite, so for any bound there is an absence that passes it, and the results are then gone.
Take one history in which the volunteers' checkpoint is right, and one in which they agreed on a wrong one meanwhile. The archive gets a well-formed state from the same keys in both. Whether to trust them is the organiser's choice, and running the script said that she did not.
The bound of 2 GiB was 26 steps of the real job, or about one reboot. It is now also up to 96 steps within the room of four states, which by arithmetic is 96 steps there, and 7.8 GB.

**A reboot of all, and half of a stage gone.** A commit needs half of the voters. In one history the leavers just left. In the other the disks are images, and the leavers committed one more step first, while the rest and the archive were cut off. All that is left is alike in both.
Going on in both would drop the last guard of [the two bad disks](541-the-archive-is-a-witness.md#what-is-impossible). A goodbye cannot help, as no coordinator was there to hear it. Restarting one coordinator at a time never meets this wait.

## Slow is not stuck

[A starved leader of 640](591-where-the-time-goes.md#a-start-that-failed) took over 3 s for a tick, resigned, and its successor did the same, 29 times. But work that *ends* was only slow.
So a duty now gets twice the time that it has lately needed, up to 16 times its patience, and that memory halves every ten minutes. Each coordinator resigns once at most for the same slow work, and not at all if the load rose gradually. Stuck work teaches nothing, and is caught as before.
A first tick of over 12 s still restarts the process, which forgets. Counting processor time was not built: an endless loop uses it too. This has a unit test, and was not run again with 640 peers.

## A disk that fills

Each coordinator and archive notes its free room each minute. The pace is how far the *least* room has fallen over each third of the last hour, or of the last six, whichever third fell less. So checkpoints that come and go, and one large file, warn of nothing.
`status` warns 25 hours ahead. It needs an hour of samples, which a restart forgets.
