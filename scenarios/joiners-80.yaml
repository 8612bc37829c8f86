# real-stage-80 with a state, for one machine: a fifth of its rates, and a vector that the slowest lines send in 8 s.
# Beside the churn, one peer joins every third round, so joiners meet every age of the last checkpoint.
name: joiners-80
seed: 22
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [oregon, virginia, tokyo, seoul, london, frankfurt, ireland]
  rtt_ms:
    - [5, 67, 96, 124, 136, 143, 124]
    - [67, 5, 143, 172, 76, 90, 67]
    - [96, 143, 5, 34, 210, 223, 199]
    - [124, 172, 34, 5, 238, 235, 228]
    - [136, 76, 210, 238, 5, 14, 12]
    - [143, 90, 223, 235, 14, 5, 24]
    - [124, 67, 199, 228, 12, 24, 5]
coordinators: [virginia, frankfurt, tokyo]
peers:
  - &rural {name: rural, count: 4,  site: ireland,   up_mbit: 2,   down_mbit: 6,   access_ms: 30, weight: 4,  reachable: false}
  - &dsl   {name: dsl,   count: 8,  site: virginia,  up_mbit: 2,   down_mbit: 20,  access_ms: 25, weight: 4,  reachable: false}
  - &cable {name: cable, count: 24, site: frankfurt, up_mbit: 4,   down_mbit: 40,  access_ms: 12, weight: 16, reachable: false}
  - &vdsl  {name: vdsl,  count: 16, site: seoul,     up_mbit: 10,  down_mbit: 60,  access_ms: 10, weight: 8}
  - &flat  {name: flat,  count: 12, site: london,    up_mbit: 20,  down_mbit: 20,  access_ms: 8,  weight: 8}
  - &fibre {name: fibre, count: 10, site: tokyo,     up_mbit: 80,  down_mbit: 80,  access_ms: 3,  weight: 32}
  - &uni   {name: uni,   count: 6,  site: oregon,    up_mbit: 100, down_mbit: 100, weight: 32}
  - {<<: *cable, name: cable-at-3,  count: 1, joins_at_round: 3}
  - {<<: *flat,  name: flat-at-6,   count: 1, joins_at_round: 6}
  - {<<: *fibre, name: fibre-at-9,  count: 1, joins_at_round: 9}
  - {<<: *dsl,   name: dsl-at-12,   count: 1, joins_at_round: 12}
  - {<<: *cable, name: cable-at-15, count: 1, joins_at_round: 15}
  - {<<: *rural, name: rural-at-18, count: 1, joins_at_round: 18}
  - {<<: *vdsl,  name: vdsl-at-21,  count: 1, joins_at_round: 21}
  - {<<: *flat,  name: flat-at-24,  count: 1, joins_at_round: 24}
  - {<<: *cable, name: cable-at-27, count: 1, joins_at_round: 27}
work: {vector_mb: 2, state_mb: 6, values: gradients, rounds: 36, deadline_s: 30}
churn: {percent_per_minute: 1}
