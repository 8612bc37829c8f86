# Four times the volunteers

**The question that needs several machines.** Do 2,560 real peers, in stages of 320, commit every round near the floor while a site goes dark and returns?
On one machine of 32 cores, the 640 of `commonweal-640-tenth` took 14 cores, their emulated links 7, and the coordinators 1.5, with 9 GB of disk.
Four times that is 90 cores, before states and tunnels. Packets are late once a machine is about half busy, so we take 24 machines of 8 cores, and one for the coordinators.

**The question for a second run** is whether the fixes below bring the rounds near the floor. The first's machines were overloaded, so it has twice as many.
