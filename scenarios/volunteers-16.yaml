# The whole range of links in one small group. The slowest uplink sets the floor.
name: volunteers-16
seed: 1
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [oregon, virginia, tokyo, singapore, london, frankfurt]
  rtt_ms:
    - [5, 67, 96, 163, 136, 143]
    - [67, 5, 143, 230, 76, 90]
    - [96, 143, 5, 73, 210, 223]
    - [163, 230, 73, 5, 169, 155]
    - [136, 76, 210, 169, 5, 14]
    - [143, 90, 223, 155, 14, 5]
  path_mbit:
    - [2000, 790, 523, 341, 420, 404]
    - [790, 2000, 524, 364, 1160, 1020]
    - [523, 524, 2000, 1010, 366, 360]
    - [341, 364, 1010, 2000, 500, 535]
    - [420, 1160, 366, 500, 2000, 1140]
    - [404, 1020, 360, 535, 1140, 2000]
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: dsl, count: 2, site: singapore, up_mbit: 10, down_mbit: 100, access_ms: 30, weight: 2}
  - {name: cable, count: 2, site: oregon, up_mbit: 20, down_mbit: 200, access_ms: 12, weight: 4}
  - {name: flat, count: 4, site: london, up_mbit: 100, down_mbit: 100, access_ms: 8, weight: 8}
  - {name: fibre, count: 4, site: tokyo, up_mbit: 400, down_mbit: 400, access_ms: 3, weight: 16}
  - {name: uni-us, count: 2, site: virginia, up_mbit: 1000, down_mbit: 1000, weight: 64}
  - {name: uni-eu, count: 2, site: frankfurt, up_mbit: 1000, down_mbit: 1000, weight: 64}
work: {vector_mb: 50, rounds: 6, deadline_s: 120}
