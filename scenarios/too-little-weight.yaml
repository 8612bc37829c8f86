# The safe defaults. Absurd hand-ins cost only their senders. When every uplink falls below what the deadline needs,
# round 5 aborts instead of committing with one member, so `lab run` fails, with no violation.
name: too-little-weight
seed: 1
network:
  sites: [west, east]
  rtt_ms: [[5, 70], [70, 5]]
coordinators: [east]
peers:
  - {name: home, count: 3, site: west, up_mbit: 20, down_mbit: 100, access_ms: 12, weight: 2}
  - {name: office, count: 3, site: east, up_mbit: 100, down_mbit: 100, weight: 4}
work: {vector_mb: 4, rounds: 7, deadline_s: 8, pause_s: 1}
faults:
  - {round: 2, do: poison, with: norm, who: office}
  - {round: 3, do: poison, with: weight, who: home-0}
  - {round: 5, do: throttle, who: home, up_mbit: 1, for_s: 11}
  - {round: 5, do: throttle, who: office, up_mbit: 1, for_s: 11}
