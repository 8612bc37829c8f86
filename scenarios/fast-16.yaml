# Short rounds on good links: round trips, slow start and the commit all show.
name: fast-16
seed: 2
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [oregon, virginia, tokyo, london, frankfurt]
  rtt_ms:
    - [5, 67, 96, 136, 143]
    - [67, 5, 143, 76, 90]
    - [96, 143, 5, 210, 223]
    - [136, 76, 210, 5, 14]
    - [143, 90, 223, 14, 5]
  path_mbit:
    - [2000, 790, 523, 420, 404]
    - [790, 2000, 524, 1160, 1020]
    - [523, 524, 2000, 366, 360]
    - [420, 1160, 366, 2000, 1140]
    - [404, 1020, 360, 1140, 2000]
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: flat, count: 4, site: london, up_mbit: 200, down_mbit: 200, access_ms: 8, weight: 4}
  - {name: fibre, count: 6, site: tokyo, up_mbit: 400, down_mbit: 400, access_ms: 3, weight: 16}
  - {name: uni-us, count: 3, site: oregon, up_mbit: 1000, down_mbit: 1000, weight: 64}
  - {name: uni-eu, count: 3, site: frankfurt, up_mbit: 1000, down_mbit: 1000, weight: 64}
work: {vector_mb: 50, rounds: 12, deadline_s: 30}
