# Two stages of real-job-160, with every rate tripled, so that a step takes about 4 s. The archive has a quarter of the link, as of the stages.
# Fast joiners come at all ages of the last checkpoint.
name: real-joiners-24
seed: 33
network:
  sites: [virginia, frankfurt]
  rtt_ms: [[5, 90], [90, 5]]
  path_mbit: [[600, 300], [300, 600]]
  mtu: 9000
coordinators: [virginia]
archive: {site: virginia, up_mbit: 75, down_mbit: 75}
peers:
  - {name: vdsl,  count: 4, site: virginia,  up_mbit: 15,  down_mbit: 90,  access_ms: 10}
  - {name: flat,  count: 6, site: frankfurt, up_mbit: 30,  down_mbit: 30,  access_ms: 8}
  - {name: fibre, count: 6, site: frankfurt, up_mbit: 120, down_mbit: 120, access_ms: 3}
  - {name: uni,   count: 2, site: virginia,  up_mbit: 300, down_mbit: 300}
  - {name: first,  count: 1, site: virginia,  up_mbit: 120, down_mbit: 120, access_ms: 3, joins_at_round: 18}
  - {name: second, count: 1, site: frankfurt, up_mbit: 120, down_mbit: 120, access_ms: 3, joins_at_round: 35}
  - {name: third,  count: 1, site: virginia,  up_mbit: 300, down_mbit: 300, joins_at_round: 38}
  - {name: fourth, count: 1, site: frankfurt, up_mbit: 120, down_mbit: 120, access_ms: 3, joins_at_round: 42}
  - {name: fifth,  count: 1, site: virginia,  up_mbit: 120, down_mbit: 120, access_ms: 3, joins_at_round: 48}
work:
  {stages: 2, vector_mb: 65, state_mb: 195, values: gradients, noise: 0.05, deadline_s: 20, rounds: 57,
   microbatches: 120, microbatch_tokens: 2048, activation_values: 104832, compute_s: 0.017}
