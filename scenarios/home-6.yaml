# Six home lines of 10 to 50 Mbit/s, at a thirtieth of their rates, for scripts/learning/lines.py. A core computes some
# hundred times less than a GPU, so real lines are slower still for their processors.
# The vector is the dense one. For one that is 8 times shorter, set vector_mb to 0.703 and target_s to 2.
name: home-6
seed: 21
network:
  sites: [virginia, frankfurt, tokyo]
  rtt_ms: [[5, 90, 143], [90, 5, 223], [143, 223, 5]]
coordinators: [virginia]
peers:
  - {name: dsl, count: 2, site: frankfurt, up_mbit: 0.33, down_mbit: 1.67, access_ms: 20}
  - {name: cable, count: 2, site: virginia, up_mbit: 0.67, down_mbit: 6.67, access_ms: 12}
  - {name: vdsl, count: 2, site: tokyo, up_mbit: 1.67, down_mbit: 8.33, access_ms: 8}
work: {vector_mb: 5.521, values: gradients, target_s: 12, rounds: 10, deadline_s: 60}
