# Trainers silently skip an update: alone, as the leader dies, and as a peer joins. Each must be refused, and come back.
name: drift
seed: 6
network:
  sites: [west, east]
  rtt_ms: [[2, 20], [20, 2]]
  mtu: 9000
coordinators: [west, east, east]
peers:
  - {name: club, count: 3, site: west, up_mbit: 50, down_mbit: 50}
  - {name: office, count: 2, site: east, up_mbit: 50, down_mbit: 50, ready_after_s: 0.3}
  - {name: late, count: 1, site: east, up_mbit: 50, down_mbit: 50, joins_at_round: 15}
work: {vector_mb: 0.5, state_mb: 2, rounds: 22, deadline_s: 15, pause_s: 0.5}
faults:
  - {round: 3, do: skip, who: club-0}
  - {round: 8, do: skip, who: club-1}
  - {round: 9, after_s: 0.1, do: kill, who: "coordinator:leader", for_s: 3}
  - {round: 15, do: skip, who: largest-owner}
