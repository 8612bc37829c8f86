# target-64 with a state of three vectors. A joiner on 100 Mbit/s needs 48 s for it, and must then gain on the steps.
name: target-joiner
seed: 25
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
  mtu: 9000
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: dsl,   count: 10, site: virginia,  up_mbit: 10,  down_mbit: 100, access_ms: 25, weight: 4,  reachable: false}
  - {name: cable, count: 19, site: frankfurt, up_mbit: 20,  down_mbit: 200, access_ms: 12, weight: 16, reachable: false}
  - {name: vdsl,  count: 13, site: seoul,     up_mbit: 50,  down_mbit: 300, access_ms: 10, weight: 8}
  - {name: flat,  count: 9,  site: london,    up_mbit: 100, down_mbit: 100, access_ms: 8,  weight: 8}
  - {name: fibre, count: 8,  site: tokyo,     up_mbit: 400, down_mbit: 400, access_ms: 3,  weight: 32}
  - {name: uni,   count: 5,  site: oregon,    up_mbit: 500, down_mbit: 500, weight: 32}
  - {name: late,  count: 1,  site: virginia,  up_mbit: 20,  down_mbit: 100, access_ms: 12, weight: 8,  reachable: false, joins_at_round: 3}
work: {vector_mb: 200, values: gradients, target_s: 8, rounds: 26, deadline_s: 16, state_mb: 600}
faults:
  - {round: 4, after_s: 2.5, do: kill, who: largest-owner}
  - {round: 7, after_s: 1.2, do: throttle, who: vdsl-0, up_mbit: 15, down_mbit: 300}
