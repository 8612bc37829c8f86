# Twelve thin stages, and a great many small, quick microbatches.
name: unseen-long
seed: 36
network:
  sites: [ohio, texas, quebec]
  rtt_ms: [[4, 35, 25], [35, 4, 50], [25, 50, 4]]
  mtu: 9000
coordinators: [ohio, texas, quebec]
peers:
  - {name: ohio, count: 16, site: ohio, up_mbit: 100, down_mbit: 100, access_ms: 4, compute: 1}
  - {name: texas, count: 16, site: texas, up_mbit: 40, down_mbit: 200, access_ms: 10, compute: 2}
  - {name: quebec, count: 16, site: quebec, up_mbit: 20, down_mbit: 100, access_ms: 12, compute: 0.5}
work: {stages: 12, vector_mb: 1, rounds: 4, deadline_s: 30, microbatches: 800, activation_mb: 0.03, compute_s: 0.1}
