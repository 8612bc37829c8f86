# What a peer takes of its machine while it averages at 1 Gbit/s each way. The links have room for the headers.
name: cost-gigabit
seed: 1
network:
  sites: [west, east]
  rtt_ms: [[5, 40], [40, 5]]
coordinators: [east]
peers:
  - {name: west, count: 3, site: west, up_mbit: 1200, down_mbit: 1200}
  - {name: east, count: 3, site: east, up_mbit: 1200, down_mbit: 1200}
work: {vector_mb: 800, rounds: 3, deadline_s: 60}
