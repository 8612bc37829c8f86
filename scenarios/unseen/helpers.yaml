# Trainers that nothing can dial, a few helpers that only aggregate and relay, and gradients of one byte a value.
name: unseen-helpers
seed: 37
network:
  sites: [west, east, europe]
  rtt_ms: [[5, 70, 140], [70, 5, 90], [140, 90, 5]]
  mtu: 9000
coordinators: [west, east, europe]
peers:
  - {name: west, count: 14, site: west, up_mbit: 30, down_mbit: 200, access_ms: 12, compute: 1, reachable: false}
  - {name: europe, count: 14, site: europe, up_mbit: 18, down_mbit: 100, access_ms: 15, compute: 0.6, reachable: false}
  - {name: helper, count: 8, site: east, up_mbit: 250, down_mbit: 250, weight: 0}
work: {stages: 4, vector_mb: 10, rounds: 4, deadline_s: 40, microbatches: 200, activation_mb: 0.2, compute_s: 0.5}
