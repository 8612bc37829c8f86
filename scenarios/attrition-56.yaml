# attrition-80 with less to spare: a tighter deadline, fewer fast owners, and downlinks that need 20 s for the result.
name: attrition-56
seed: 19
network:
  # Measured between cloud regions by Yuan et al., "Decentralized Training of Foundation Models in Heterogeneous
  # Environments", NeurIPS 2022. The diagonals are their assumption.
  sites: [oregon, virginia, tokyo, seoul, singapore, london, frankfurt]
  rtt_ms:
    - [5, 67, 96, 124, 163, 136, 143]
    - [67, 5, 143, 172, 230, 76, 90]
    - [96, 143, 5, 34, 73, 210, 223]
    - [124, 172, 34, 5, 74, 238, 235]
    - [163, 230, 73, 74, 5, 169, 155]
    - [136, 76, 210, 238, 169, 5, 14]
    - [143, 90, 223, 235, 155, 14, 5]
  path_mbit:
    - [2000, 790, 523, 460, 341, 420, 404]
    - [790, 2000, 524, 500, 364, 1160, 1020]
    - [523, 524, 2000, 1100, 1010, 366, 360]
    - [460, 500, 1100, 2000, 1140, 342, 358]
    - [341, 364, 1010, 1140, 2000, 500, 535]
    - [420, 1160, 366, 342, 500, 2000, 1140]
    - [404, 1020, 360, 358, 535, 1140, 2000]
  mtu: 9000
coordinators: [virginia, frankfurt, tokyo]
peers:
  - {name: rural,  count: 6,  site: singapore, up_mbit: 12,  down_mbit: 20,  access_ms: 30, weight: 4}
  - {name: dsl,    count: 13, site: london,    up_mbit: 10,  down_mbit: 40,  access_ms: 20, weight: 4, reachable: false}
  - {name: cable,  count: 16, site: virginia,  up_mbit: 20,  down_mbit: 150, access_ms: 12, weight: 16}
  - {name: busy,   count: 6,  site: seoul,     up_mbit: 40,  down_mbit: 200, access_ms: 10, weight: 64, ready_after_s: 20}
  - {name: flat,   count: 9,  site: frankfurt, up_mbit: 100, down_mbit: 100, access_ms: 8,  weight: 8}
  - {name: fibre,  count: 4,  site: tokyo,     up_mbit: 250, down_mbit: 250, access_ms: 3,  weight: 32}
  - {name: uni,    count: 2,  site: oregon,    up_mbit: 700, down_mbit: 700, weight: 32}
work: {vector_mb: 50, rounds: 8, deadline_s: 70}
churn: {percent_per_minute: 15}
faults:
  - {round: 2, after_s: 39, do: kill, who: "any:dsl"}
  - {round: 2, after_s: 52, do: kill, who: largest-owner}
  - {round: 5, after_s: 30, do: kill, who: largest-owner, for_s: 30}
