# Six home lines of 10 to 50 Mbit/s at a fifth of their rates, and an organiser, for scripts/experiments/learning/lines.py.
# Give that stages=1, or activations set the pace.
# A core computes some hundred times less than a GPU, so real lines are slower still for their processors.
name: home-6
seed: 21
network:
  sites: [virginia, frankfurt, tokyo]
  rtt_ms: [[5, 90, 143], [90, 5, 223], [143, 223, 5]]
coordinators: [virginia]
peers:
  - {name: organiser, count: 1, site: virginia, up_mbit: 200, down_mbit: 200, weight: 0}
  - {name: dsl, count: 2, site: frankfurt, up_mbit: 2, down_mbit: 10, access_ms: 20}
  - {name: cable, count: 2, site: virginia, up_mbit: 4, down_mbit: 40, access_ms: 12}
  - {name: vdsl, count: 2, site: tokyo, up_mbit: 10, down_mbit: 50, access_ms: 8}
# The race makes its own run. This is about its dense work, for `plan`.
work: {vector_mb: 48, state_mb: 121, noise: 0.05, values: gradients, rounds: 10, deadline_s: 120,
       microbatches: 32, microbatch_tokens: 512, activation_values: 131072, compute_s: 0.2}
