# Three campuses, each behind one port.
name: unseen-campuses
seed: 31
network:
  sites: [north, south, island]
  rtt_ms: [[2, 40, 110], [40, 2, 90], [110, 90, 2]]
  mtu: 9000
  shared_links:
    north: {up_mbit: 300, down_mbit: 300}
    south: {up_mbit: 200, down_mbit: 200}
    island: {up_mbit: 100, down_mbit: 100}
coordinators: [north, south, island]
peers:
  - {name: north, count: 12, site: north, up_mbit: 200, down_mbit: 200, compute: 1.2, shared_link: north}
  - {name: south, count: 10, site: south, up_mbit: 200, down_mbit: 200, compute: 0.8, shared_link: south}
  - {name: island, count: 8, site: island, up_mbit: 100, down_mbit: 100, compute: 1, shared_link: island}
work: {stages: 3, vector_mb: 3, rounds: 4, deadline_s: 30, microbatches: 300, activation_mb: 0.15, compute_s: 0.6}
