# The real job's mixture of lines at a twentieth of their rates, and an organiser, for scripts/experiments/learning/lines.py.
name: race-32
seed: 22
network:
  sites: [virginia, frankfurt, tokyo]
  rtt_ms: [[5, 90, 143], [90, 5, 223], [143, 223, 5]]
coordinators: [virginia]
peers:
  - {name: organiser, count: 1, site: virginia, up_mbit: 200, down_mbit: 200, weight: 0}
  - {name: dsl, count: 5, site: frankfurt, up_mbit: 0.5, down_mbit: 5, access_ms: 25, reachable: false}
  - {name: cable-a, count: 5, site: virginia, up_mbit: 1, down_mbit: 10, access_ms: 12, reachable: false}
  - {name: cable-b, count: 5, site: tokyo, up_mbit: 1, down_mbit: 10, access_ms: 12, reachable: false}
  - {name: vdsl-a, count: 3, site: virginia, up_mbit: 2.5, down_mbit: 15, access_ms: 10}
  - {name: vdsl-b, count: 3, site: frankfurt, up_mbit: 2.5, down_mbit: 15, access_ms: 10}
  - {name: flat-a, count: 3, site: frankfurt, up_mbit: 5, down_mbit: 5, access_ms: 8}
  - {name: flat-b, count: 2, site: tokyo, up_mbit: 5, down_mbit: 5, access_ms: 8}
  - {name: fibre-a, count: 2, site: virginia, up_mbit: 20, down_mbit: 20, access_ms: 3}
  - {name: fibre-b, count: 2, site: tokyo, up_mbit: 20, down_mbit: 20, access_ms: 3}
  - {name: uni-a, count: 1, site: virginia, up_mbit: 50, down_mbit: 50}
  - {name: uni-b, count: 1, site: frankfurt, up_mbit: 50, down_mbit: 50}
# The race makes its own run. This is about its dense work, for `plan`.
work: {stages: 3, vector_mb: 20, state_mb: 60, noise: 0.05, values: gradients, overlap: true, rounds: 10, deadline_s: 120,
       microbatches: 32, microbatch_tokens: 512, activation_values: 196608, compute_s: 0.08}
