# Several addresses, each proved by a dial

**The problem.** A peer's address was the source IP that one coordinator saw, with the listening port. Replaying other projects' bug reports showed four ways in which that is wrong.

| Situation | What happened |
| --- | --- |
| An archive on the coordinator's machine, whose name is 127.0.1.1 there | Newcomers dialled their own loopback, and never got the state |
| A name with A and AAAA records | Open peers were known by IPv6 alone. A home with IPv4 never counted, and rounds took 2.5 s in place of 0.1 |
| A provider publishes the port under another number | Nobody could own, and every step aborted |
| A forwarder before the coordinator | Every peer seemed to call from the forwarder |

Besides, nothing tied the address in a report to the dial that had proved it. A key could name any IP address, and its whole stage dialled there twice a second.

## The choice

The address stays one string, and lists up to three proved ways and two at home. Everything above `link` only asks whether it is empty, so no schedule, plan or fetch changed.
A list in the messages would have been cleaner, and would have touched every one of them.

- **Proof.** The coordinator seals the string for the key, and believes a report only with the seal. Keeping the proof in the session needs no seal, but each
  coordinator would have to dial each peer, and a takeover would begin with no addresses. The seal has no date, as clocks need not agree: a key keeps an address that it once had.
- **What is tried.** The seen IP, the machine's own addresses, what is announced, and for a caller from inside, the coordinator's own name with the peer's port.
  The last is the only way to a cloud machine that knows neither its public address nor, in `/etc/hosts`, anything but loopback.
- **IPv4 first.** A machine knows its IPv6 addresses, and only a coordinator can tell it its outside IPv4. So lines prefer IPv4, and one request finds both. The other plan, a request in each family, needed two seals to be merged.
- **Ways at home** cannot be proved by a coordinator. A peer dials one only if both are seen at the same public address and it is on a network of its own.

**Gains.** Each of the four situations now commits with everybody in. No speed was measured. The cost is 16 bytes in each report, and about 25 in a schedule for each further way.

**Not done.** Ways at home are used only by a peer that also has a proved one. Two homes' machines behind one router that does not loop back still meet through the relay.
