# Sixteen volunteers, a latecomer and an organiser, for scripts/checks/llama.py, which makes the run and plays its faults.
name: llama-16
seed: 18
network:
  sites: [virginia, frankfurt, tokyo]
  rtt_ms: [[5, 90, 143], [90, 5, 223], [143, 223, 5]]
  mtu: 9000
coordinators: [virginia]
peers:
  - {name: organiser, count: 1, site: virginia, up_mbit: 1000, down_mbit: 1000}
  - {name: cable, count: 4, site: virginia, up_mbit: 40, down_mbit: 200, access_ms: 12}
  - {name: flat, count: 6, site: frankfurt, up_mbit: 100, down_mbit: 100, access_ms: 8}
  - {name: fibre, count: 6, site: tokyo, up_mbit: 300, down_mbit: 300, access_ms: 3}
  - {name: late, count: 1, site: frankfurt, up_mbit: 300, down_mbit: 300, access_ms: 3}
work: {vector_mb: 650, rounds: 10, deadline_s: 120}
