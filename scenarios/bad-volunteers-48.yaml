# Five volunteers turn bad, one in each way, and the honest ones' computers differ tenfold.
name: bad-volunteers-48
seed: 34
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [oregon, virginia, tokyo, seoul, london, frankfurt]
  rtt_ms:
    - [5, 67, 96, 124, 136, 143]
    - [67, 5, 143, 172, 76, 90]
    - [96, 143, 5, 34, 210, 223]
    - [124, 172, 34, 5, 238, 235]
    - [136, 76, 210, 238, 5, 14]
    - [143, 90, 223, 235, 14, 5]
  path_mbit:
    - [2000, 790, 523, 460, 420, 404]
    - [790, 2000, 524, 500, 1160, 1020]
    - [523, 524, 2000, 1100, 366, 360]
    - [460, 500, 1100, 2000, 342, 358]
    - [420, 1160, 366, 342, 2000, 1140]
    - [404, 1020, 360, 358, 1140, 2000]
coordinators: [virginia, frankfurt, tokyo]
archive: {site: virginia, up_mbit: 200, down_mbit: 200}
peers:
  - {name: cable, count: 18, site: frankfurt, up_mbit: 20,  down_mbit: 200, access_ms: 12, compute: 0.3, reachable: false}
  - {name: vdsl,  count: 14, site: seoul,     up_mbit: 50,  down_mbit: 300, access_ms: 10, compute: 1}
  - {name: flat,  count: 10, site: london,    up_mbit: 100, down_mbit: 100, access_ms: 8,  compute: 1.5}
  - {name: fibre, count: 6,  site: oregon,    up_mbit: 200, down_mbit: 200, access_ms: 3,  compute: 3}
work:
  {stages: 3, vector_mb: 20, state_mb: 60, values: gradients, noise: 0.05, overlap: true, deadline_s: 60, rounds: 360,
   microbatches: 400, microbatch_tokens: 1024, activation_values: 65536, compute_s: 0.4}
faults:
  - {round: 6,  at: pipeline, do: misbehave, with: scale, who: vdsl-0}
  - {round: 12, at: pipeline, do: misbehave, with: weight, who: flat-0}
  - {round: 18, at: pipeline, do: misbehave, with: flip, who: flat-1}
  - {round: 24, at: pipeline, do: misbehave, with: owner, who: fibre-0}
  - {round: 30, at: pipeline, do: misbehave, with: activations, who: vdsl-1}
  - {round: 34, do: kill, who: "coordinator:leader", for_s: 20}
  - {round: 60, do: kill, who: archive, for_s: 300}
