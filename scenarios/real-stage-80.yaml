# One of Commonweal's stages at its true size, 650 MB, with its true churn. It needs several machines.
name: real-stage-80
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
  path_mbit:
    - [2000, 790, 523, 460, 420, 404, 482]
    - [790, 2000, 524, 500, 1160, 1020, 1050]
    - [523, 524, 2000, 1100, 366, 360, 465]
    - [460, 500, 1100, 2000, 342, 358, 335]
    - [420, 1160, 366, 342, 2000, 1140, 1090]
    - [404, 1020, 360, 358, 1140, 2000, 1080]
    - [482, 1050, 465, 335, 1090, 1080, 2000]
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: rural, count: 4,  site: ireland,   up_mbit: 10,   down_mbit: 30,   access_ms: 30, weight: 4,  reachable: false}
  - {name: dsl,   count: 8,  site: virginia,  up_mbit: 10,   down_mbit: 100,  access_ms: 25, weight: 4,  reachable: false}
  - {name: cable, count: 24, site: frankfurt, up_mbit: 20,   down_mbit: 200,  access_ms: 12, weight: 16, reachable: false}
  - {name: vdsl,  count: 16, site: seoul,     up_mbit: 50,   down_mbit: 300,  access_ms: 10, weight: 8}
  - {name: flat,  count: 12, site: london,    up_mbit: 100,  down_mbit: 100,  access_ms: 8,  weight: 8}
  - {name: fibre, count: 10, site: tokyo,     up_mbit: 400,  down_mbit: 400,  access_ms: 3,  weight: 32}
  - {name: uni,   count: 6,  site: oregon,    up_mbit: 500,  down_mbit: 500,  weight: 32}
work: {vector_mb: 650, rounds: 3, deadline_s: 900}
churn: {percent_per_minute: 1}
