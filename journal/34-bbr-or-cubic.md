# BBR or CUBIC

Reno has since taken the place of CUBIC: see [59](59-steering-an-uplink.md#the-kernel).

**Problem.** Flows are paced already, so TCP's congestion control should only stay out of the way. The prototype found
CUBIC steadier on clean links and hopeless with loss. The swarms are those of [31](31-plan-or-credits.md); in commit
`009eaa6`, `TRIAL_CONGESTION=bbr` or `cubic` forces one kind. "By path" was the rule until now: CUBIC under 30 ms.

| | BBR | CUBIC | By path |
| --- | --- | --- | --- |
| `volunteers-16` | 1.10 | 1.10 | 1.11 |
| the same, 0.1% loss | | **1.10** | 1.14 |
| half `mixed-64` | 1.22 | 1.21 | 1.21 |
| the same, 0.1% loss | | 1.42 | **1.34** |
| `fast-16`, short of CPU on 8 cores | 1.52 | 1.50 | **1.39** |
| the same, 0.1% loss | **1.67** | 10.8 | 2.21 |
| main stage | | 1.16 | 1.15 |

We had thought that loss always favours BBR. It does only for thick flows. A 10 Mbit/s uplink spread over twelve owners
needs under 20 packets in flight on each, which CUBIC allows even at 0.1% loss. And there BBR does harm. The uplink
dipped about every ten seconds, which is how often BBR stops to time its path, and then overflowed. Its queue swung
from 0 to 29 ms, where CUBIC held it under 13.

## What we chose

Each connection gets what suits its flow (`link.suitsCubic`): CUBIC on a short path, or if the flow needs under 48 KB in
flight; BBR otherwise, and at once when a repair thickens the flow or it falls behind. With that and
[the steering of uplinks](08-pacing-and-measuring.md#the-last-percents), `volunteers-16` takes 1.075, at 0.1% loss 1.08,
and at 1% loss 1.13 (one round). Half `mixed-64` at 0.1% loss takes 1.31.

**Left open.** With loss, `fast-16` is a third slower than on BBR alone: its thick flows on short paths suit neither kind.
Only Linux lets us choose.
