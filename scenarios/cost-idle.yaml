# What a peer takes of its machine between rounds, as one of 80 in a stage that all keep connections to each other.
name: cost-idle
seed: 1
network:
  sites: [west, east]
  rtt_ms: [[5, 70], [70, 5]]
coordinators: [west, east, east]
peers:
  - {name: west, count: 40, site: west, up_mbit: 50, down_mbit: 50}
  - {name: east, count: 40, site: east, up_mbit: 50, down_mbit: 50}
work: {vector_mb: 20, rounds: 2, deadline_s: 60, pause_s: 40}
